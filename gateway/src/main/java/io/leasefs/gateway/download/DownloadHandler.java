package io.leasefs.gateway.download;

import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Answers GET and HEAD for a path. If the path is replaced meanwhile, the response describes only its old or its new
 * content.
 */
public final class DownloadHandler {
    private final FollowSender followSender;
    private final Mp4Sender mp4Sender;
    private final LongAdder repeatedLookupCount = new LongAdder();

    public interface FileSender {
        void sendFile(LeaseFsInputStream input) throws IOException;
    }

    public DownloadHandler(ScheduledExecutorService timer) {
        this.followSender = new FollowSender(timer);
        this.mp4Sender = new Mp4Sender(followSender);
    }

    /** Returns how often a path was looked up again, because it was replaced between two steps of a request. */
    public long getRepeatedLookupCount() {
        return repeatedLookupCount.sum();
    }

    public void sendPath(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        ReadOptions options = ReadOptions.parseRequest(exchange);
        exchange.setHeader("Cache-Control", "private, no-cache");
        try {
            while (!trySendPath(exchange, client, path, options)) {
                // A file replaced the directory between the attempt to open it and the listing.
                repeatedLookupCount.increment();
            }
        } catch (LeaseFsException error) {
            if (error.getCode() == ErrorCode.NOT_DIRECTORY) {
                throw new HttpStatusException(
                        HttpStatus.NOT_FOUND_404, error.getFailure().getMessage());
            }
            throw error;
        }
    }

    private boolean trySendPath(HttpExchange exchange, LeaseFsClient client, String path, ReadOptions options)
            throws IOException {
        try {
            sendCurrentFile(
                    exchange,
                    client,
                    path,
                    options instanceof ReadOptions.Prefix,
                    input -> sendFile(
                            exchange,
                            new RequestedPath(client, path, exchange.getClocks().wallClock()),
                            input,
                            options));
            return true;
        } catch (LeaseFsException error) {
            if (error.getCode() == ErrorCode.IS_DIRECTORY) {
                return DirectoryListing.trySendListing(exchange, client, path);
            }
            throw error;
        }
    }

    /** Opens {@code path} again if its file is deleted before the response starts, because another may have replaced it. */
    public void sendCurrentFile(
            HttpExchange exchange, LeaseFsClient client, String path, boolean isPrefix, FileSender sender)
            throws IOException {
        long deletedFileId = -1;
        while (true) {
            LeaseFsInputStream input = isPrefix ? client.openPrefix(path) : client.openFile(path);
            long fileId = input.getFileId();
            try (input) {
                sender.sendFile(input);
                return;
            } catch (LeaseFsException error) {
                if (error.getCode() != ErrorCode.NOT_FOUND || fileId == deletedFileId || !exchange.tryResetContent()) {
                    throw error;
                }
                deletedFileId = fileId;
                repeatedLookupCount.increment();
            }
        }
    }

    private void sendFile(HttpExchange exchange, RequestedPath target, LeaseFsInputStream input, ReadOptions options)
            throws IOException {
        String contentType = ContentTypes.getContentType(target.path());
        if (input.isFileOpen()) {
            // A browser that has cached one range sends If-Range with the next. The tag has changed by then, so it
            // would get the whole file.
            exchange.setHeader("Cache-Control", "no-store");
        }
        switch (options) {
            case ReadOptions.Plain() -> {
                if (!mp4Sender.tryRedirectPlayer(exchange, target, input)) {
                    RangeSender.sendFile(exchange, target, input);
                }
            }
            case ReadOptions.Prefix() -> RangeSender.sendFile(exchange, target, input);
            case ReadOptions.FollowFromOffset(long offset) ->
                followSender.followFile(exchange, target, contentType, input, offset);
            case ReadOptions.FollowFromTime(double seconds) ->
                mp4Sender.followFromTime(exchange, target, input, seconds);
            case ReadOptions.Indexed(OptionalLong length) ->
                mp4Sender.sendIndexedFile(exchange, target, contentType, input, length);
        }
    }
}
