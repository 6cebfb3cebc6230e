package io.leasefs.gateway.upload;

import com.google.common.base.Ascii;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.gateway.admission.RequestAdmission;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.RequestConditions;
import io.leasefs.protocol.Manifests;
import io.leasefs.protocol.error.AlreadyExistsException;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.Precondition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Stores the body of a PUT or POST. A chunked body is a live recording, which is visible as it grows. A body with a
 * {@code Content-Length}, and any manifest, appears whole or not at all.
 */
public final class UploadHandler {
    /** As in WebDAV. ffmpeg passes a header to the requests for its segments, but not a query. */
    private static final String OVERWRITE_HEADER = "Overwrite";

    private interface CloseCheck {
        void runCheck() throws IOException;
    }

    private final UploadWriter.FlushSchedule flushSchedule;
    private final RequestAdmission admission;
    private final RecentUploads recentUploads = new RecentUploads();
    private final SegmentClocks segmentClocks = new SegmentClocks();
    private final ManifestOrder manifestOrder = new ManifestOrder();

    public UploadHandler(ScheduledExecutorService timer, Duration flushInterval, RequestAdmission admission) {
        this.admission = admission;
        this.flushSchedule = new UploadWriter.FlushSchedule(timer, flushInterval);
    }

    public void storeBody(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        validateRequest(exchange);
        long length;
        try {
            length = Manifests.isManifest(path)
                    ? storeManifest(exchange, client, path)
                    : storeFile(exchange, client, path);
        } catch (AlreadyExistsException error) {
            throw EditConditions.explainConflict(exchange, error);
        }
        exchange.omitResponseToPipeliningUploader();
        exchange.sendJson(HttpStatus.CREATED_201, json -> {
            json.writeStartObject();
            json.writeStringField("path", path);
            json.writeNumberField("length", length);
            json.writeEndObject();
        });
    }

    private long storeFile(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        boolean isLive = exchange.getHeader("Content-Length").isEmpty();
        try (RecentUploads.Entry entry = recentUploads.addUpload(path)) {
            exchange.getArrival().confirmArrival();
            CreateFile.Builder request = createRequest(path)
                    .setJobId(RefusedSegments.getJobId(exchange))
                    .setPublishOnClose(!isLive)
                    .setKeepIncomplete(!isLive);
            boolean shouldOverwrite = exchange.getHeader(OVERWRITE_HEADER).equals("T");
            if (new RequestConditions(exchange).hasEditConditions()) {
                Precondition precondition = EditConditions.evaluateUpload(exchange, client, path);
                // A creation without overwrite succeeds only if the path does not exist, so it needs no precondition.
                if (precondition == null) {
                    shouldOverwrite = false;
                } else if (shouldOverwrite) {
                    request.setPrecondition(precondition);
                }
            }
            UploadWriter writer =
                    shouldOverwrite ? replaceFile(exchange, client, request) : createWriter(exchange, client, request);
            writer.continueSegments(segmentClocks, path);
            entry.startTimeout(exchange.getClocks().pauses());
            return copyBody(exchange, writer, _ -> {}, () -> {});
        }
    }

    /**
     * Without the write permission the upload is a plain creation. That stores a new name, and has the leader record the
     * refusal of an existing one, which a denied request would not.
     */
    private UploadWriter replaceFile(HttpExchange exchange, LeaseFsClient client, CreateFile.Builder request)
            throws IOException {
        try {
            return createWriter(exchange, client, request.setOverwrite(true));
        } catch (PermissionDeniedException denial) {
            try {
                return createWriter(exchange, client, request.setOverwrite(false));
            } catch (AlreadyExistsException _) {
                throw denial;
            }
        }
    }

    private long storeManifest(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        UploadWriter writer = manifestOrder.createInOrder(path, exchange, () -> createManifest(exchange, client, path));
        RefusedSegments refusedSegments;
        try {
            recentUploads.waitForCreations(path);
            refusedSegments = RefusedSegments.fetchSegments(client, RefusedSegments.getJobId(exchange), path);
        } catch (IOException error) {
            writer.abortFile();
            throw error;
        }
        return copyBody(exchange, writer, refusedSegments::addContent, () -> {
            refusedSegments.checkManifest();
            recentUploads.waitForSegments(path);
        });
    }

    private UploadWriter createManifest(HttpExchange exchange, LeaseFsClient client, String path) throws IOException {
        CreateFile.Builder request = createRequest(path).setPublishOnClose(true).setReplaceManifest(true);
        if (new RequestConditions(exchange).hasEditConditions()) {
            Precondition precondition = EditConditions.evaluateUpload(exchange, client, path);
            if (precondition == null) {
                request.clearReplaceManifest();
            } else {
                request.setPrecondition(precondition);
            }
        }
        return createWriter(exchange, client, request);
    }

    private static CreateFile.Builder createRequest(String path) {
        return CreateFile.newBuilder().setPath(path).setCreateParents(true);
    }

    private UploadWriter createWriter(HttpExchange exchange, LeaseFsClient client, CreateFile.Builder request)
            throws IOException {
        return new UploadWriter(
                client,
                request.getPath(),
                UploadFeed.findName(exchange),
                client.getUploadClient()
                        .createFile(request.setIsInNamedFeed(UploadFeed.findName(exchange) != null)
                                .build()),
                !request.getPublishOnClose(),
                flushSchedule,
                exchange.getClocks().wallClock());
    }

    private long copyBody(
            HttpExchange exchange, UploadWriter writer, Consumer<ByteBuffer> contentListener, CloseCheck beforeClose)
            throws IOException {
        boolean isLive = exchange.getContentLength() < 0;
        try (var predictor = new KeyFramePredictor(admission::addPredictedUploads)) {
            writer.receiveBody(exchange, new HttpExchange.BodyConsumer() {
                boolean isResetDue;

                @Override
                public void consumeBytes(ByteBuffer bytes) throws IOException {
                    if (isLive && admission.isDraining() && predictor.scanBytes(bytes, System.nanoTime())) {
                        isResetDue = admission.hasDrainTimedOut();
                    }
                    contentListener.accept(bytes);
                    writer.writeBytes(bytes);
                }

                // An earlier reset would discard the frames that have arrived.
                @Override
                public void handleEmptyInput() throws IOException {
                    if (isResetDue && predictor.isPredictedKeyFramePending()) {
                        exchange.resetConnection();
                        throw new IOException("the gateway is stopping, and has ended the upload before a key frame");
                    }
                }
            });
            beforeClose.runCheck();
            writer.completeFile();
            return writer.getFlushedLength();
        } catch (IOException | RuntimeException error) {
            writer.interruptFile();
            throw error;
        }
    }

    /** Refuses a body that is not the file's content from its start. */
    private static void validateRequest(HttpExchange exchange) throws HttpStatusException {
        exchange.getParameters(UploadFeed.PARAMETER);
        UploadRequests.checkNamesFile(exchange);
        if (!Set.of("", "T", "F").contains(exchange.getHeader(OVERWRITE_HEADER))) {
            throw new HttpStatusException(HttpStatus.BAD_REQUEST_400, "the header Overwrite must be T or F");
        }
        if (!exchange.getHeader("Content-Range").isEmpty()) {
            throw new HttpStatusException(HttpStatus.BAD_REQUEST_400, "an upload must not have a Content-Range header");
        }
        if (Ascii.toLowerCase(exchange.getHeader("Content-Type")).startsWith("multipart/form-data")) {
            throw new HttpStatusException(
                    HttpStatus.UNSUPPORTED_MEDIA_TYPE_415,
                    "an upload must not be multipart/form-data; send the file as the request body, as 'curl -T' does");
        }
        // A browser adds its saved Basic credentials to a POST from any site's page. Before a PUT it sends a preflight
        // request.
        if (exchange.getMethod().equals("POST") && !exchange.getHeader("Origin").isEmpty()) {
            throw new HttpStatusException(HttpStatus.FORBIDDEN_403, "a POST must not have an Origin header; use PUT");
        }
        UploadRequests.checkFraming(exchange);
    }
}
