package io.leasefs.monitoring;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.http.HttpStatusException;
import io.leasefs.protocol.config.Units;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpStatus;

/** Turns a node's failure to answer into status 503. */
final class NodeCalls {
    private static final Duration TIMEOUT = Duration.ofSeconds(8);

    private NodeCalls() {}

    @CanIgnoreReturnValue
    static <T> T waitForAnswer(String source, CompletableFuture<T> answer) throws HttpStatusException {
        try {
            return answer.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw createUnavailable("the wait for " + source + " was interrupted");
        } catch (ExecutionException error) {
            throw createUnavailable(
                    source + " failed: " + Throwables.getRootCause(error).getMessage());
        } catch (TimeoutException _) {
            answer.cancel(false);
            throw createUnavailable(source + " did not answer within " + Units.formatDuration(TIMEOUT));
        }
    }

    static HttpStatusException createUnavailable(String reason) {
        return new HttpStatusException(HttpStatus.SERVICE_UNAVAILABLE_503, reason);
    }
}
