package io.leasefs.gateway;

import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpServer;
import io.leasefs.http.HttpStatusException;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import org.eclipse.jetty.http.HttpStatus;

/** Routes the requests below {@code /files}. Each acts with its own token, which the cluster checks. */
final class FileRequestHandler implements HttpServer.RequestHandler {
    private static final String PATH_PREFIX = "/files";

    private final LeaseFsClient sharedClient;
    private final UploadHandler uploads;
    private final DownloadHandler downloads;

    FileRequestHandler(LeaseFsClient sharedClient, ScheduledExecutorService timer, Duration flushInterval) {
        this.sharedClient = sharedClient;
        this.uploads = new UploadHandler(timer, flushInterval);
        this.downloads = new DownloadHandler(timer);
    }

    @Override
    public void handleRequest(HttpExchange exchange) throws IOException {
        LeaseFsClient client = sharedClient.withToken(exchange.getToken());
        String path = parseFilePath(exchange.getPath());
        exchange.requireMethod("GET", "HEAD", "PUT", "POST", "DELETE");
        switch (exchange.getMethod()) {
            case "PUT", "POST" -> uploads.recordBody(exchange, client, path);
            case "DELETE" -> {
                exchange.requireNoParameters();
                client.deletePath(path, false);
                exchange.sendNoContent();
            }
            default -> sendPath(exchange, client, path);
        }
    }

    private void sendPath(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        ReadOptions options = ReadOptions.parseRequest(exchange);
        exchange.setHeader("Cache-Control", "private, no-cache");
        try {
            while (!trySendPath(exchange, client, path, options)) {
                // A file replaced the directory between the two steps.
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
            sendCurrentFile(exchange, client, path, options);
            return true;
        } catch (LeaseFsException error) {
            if (error.getCode() == ErrorCode.IS_DIRECTORY) {
                return DirectoryListing.trySendListing(exchange, client, path);
            }
            throw error;
        }
    }

    /** Opens {@code path} again if its file is deleted before the response starts, because another may have replaced it. */
    private void sendCurrentFile(HttpExchange exchange, LeaseFsClient client, String path, ReadOptions options)
            throws IOException {
        long deletedFileId = -1;
        while (true) {
            LeaseFsInputStream input = client.openFile(path);
            long fileId = input.getFileId();
            try (input) {
                downloads.sendFile(exchange, path, input, options);
                return;
            } catch (LeaseFsException error) {
                if (error.getCode() != ErrorCode.NOT_FOUND || fileId == deletedFileId || !exchange.tryResetContent()) {
                    throw error;
                }
                deletedFileId = fileId;
            }
        }
    }

    private static String parseFilePath(String requestPath) throws IOException {
        if (requestPath.equals(PATH_PREFIX)) {
            return "/";
        }
        if (!requestPath.startsWith(PATH_PREFIX + "/")) {
            throw new HttpStatusException(HttpStatus.NOT_FOUND_404, "the path must start with " + PATH_PREFIX + "/");
        }
        return FilePath.parse(requestPath.substring(PATH_PREFIX.length())).toString();
    }
}
