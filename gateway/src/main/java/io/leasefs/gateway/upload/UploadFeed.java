package io.leasefs.gateway.upload;

import com.google.common.base.Stopwatch;
import io.leasefs.client.FeedMembership;
import io.leasefs.client.FeedNames;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import java.time.Duration;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a live upload part of the feed that its URL names, or else of the one that its path names. */
final class UploadFeed {
    private static final Logger LOG = LoggerFactory.getLogger(UploadFeed.class);
    static final String PARAMETER = "feed";

    /** Unnamed media that arrives for longer than this is taken for a camera, whose end raises an alert. */
    private static final Duration MIN_CAMERA_DURATION = Duration.ofSeconds(10);

    private final Stopwatch duration = Stopwatch.createStarted();
    private final boolean isNamed;
    private volatile FeedMembership membership;

    /** A refused {@code name} does not end the upload, because ffmpeg would lose its footage without noticing. */
    UploadFeed(LeaseFsClient client, String path, long fileId, @Nullable String name) {
        isNamed = name != null;
        var unnamed = new FeedMembership(client, path, fileId);
        membership = name == null ? unnamed : FeedMembership.createNamed(client.getAsyncClient(), name, fileId);
        if (isNamed) {
            var _ = membership.joinFeed().exceptionally(error -> {
                LOG.warn(
                        "{} is monitored by its path, because it cannot join feed {}: {}",
                        path,
                        name,
                        error.getMessage());
                membership = unnamed;
                return null;
            });
        }
    }

    /** Returns the feed that the request names. */
    static @Nullable String findName(HttpExchange exchange) throws HttpStatusException {
        String text = exchange.getAllParameters().get(PARAMETER);
        try {
            return text == null ? null : FeedNames.parseName(text);
        } catch (IllegalArgumentException error) {
            throw new HttpStatusException(
                    HttpStatus.BAD_REQUEST_400, "query parameter \"feed\": " + error.getMessage());
        }
    }

    void joinFeed() {
        membership.joinFeed();
    }

    void markInterrupted() {
        membership.markInterrupted();
    }

    void markComplete(boolean isContainer) {
        if (isNamed || (isContainer && duration.elapsed().compareTo(MIN_CAMERA_DURATION) > 0)) {
            membership.markSourceEnded();
        }
    }
}
