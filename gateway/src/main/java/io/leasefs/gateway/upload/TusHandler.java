package io.leasefs.gateway.upload;

import static io.leasefs.gateway.upload.TusRequest.UPLOAD_DEFER_LENGTH;
import static io.leasefs.gateway.upload.TusRequest.UPLOAD_LENGTH;
import static io.leasefs.gateway.upload.TusRequest.UPLOAD_METADATA;
import static io.leasefs.gateway.upload.TusRequest.UPLOAD_OFFSET;

import io.leasefs.client.LeaseFsClient;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpLimits;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.PauseDetector;
import io.leasefs.protocol.error.LeaseHeldException;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.UploadStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.ScheduledExecutorService;
import org.eclipse.jetty.http.HttpStatus;

/** Resumable uploads by the tus protocol 1.0.0. Their state is in the cluster, so any gateway can continue one. */
public final class TusHandler {
    public static final String PATH_PREFIX = "/uploads";

    private static final String VERSION = "1.0.0";

    private final TusSessions sessions;

    public TusHandler(
            LeaseFsClient sharedClient,
            ScheduledExecutorService timer,
            Duration flushInterval,
            HttpLimits limits,
            PauseDetector pauses) {
        this.sessions = new TusSessions(
                sharedClient,
                new UploadWriter.FlushSchedule(timer, flushInterval),
                limits.idleTimeout(),
                limits.maxRequestCount(),
                pauses);
    }

    public void handleRequest(HttpExchange exchange, String path) throws IOException {
        var request = new TusRequest(exchange, path);
        exchange.setHeader("Tus-Resumable", VERSION);
        exchange.setHeader("Tus-Version", VERSION);
        exchange.setHeader("Cache-Control", "no-store");
        if (request.getMethod().equals("OPTIONS")) {
            exchange.setHeader("Tus-Extension", "creation,creation-defer-length");
            exchange.sendEmptyResponse(HttpStatus.NO_CONTENT_204);
            return;
        }
        Token token = exchange.getToken();
        // A page of another site cannot set this header, so it cannot use a browser's saved credentials.
        if (!exchange.getHeader("Tus-Resumable").equals(VERSION)) {
            throw new HttpStatusException(HttpStatus.PRECONDITION_FAILED_412, "Tus-Resumable must be " + VERSION);
        }
        try {
            switch (request.getMethod()) {
                case "POST" -> createUpload(request, token);
                case "HEAD" -> sendOffset(request, request.getKey(token));
                case "PATCH" -> appendBody(request, request.getKey(token));
                default -> {
                    exchange.setHeader("Allow", "OPTIONS, POST, HEAD, PATCH");
                    throw new HttpStatusException(
                            HttpStatus.METHOD_NOT_ALLOWED_405, "the method must be one of OPTIONS, POST, HEAD, PATCH");
                }
            }
        } catch (LeaseLostException | LeaseHeldException error) {
            // Clients retry this status with a HEAD, which tells whether the upload can continue.
            throw new HttpStatusException(
                    HttpStatus.LOCKED_423, error.getFailure().getMessage());
        }
    }

    private void createUpload(TusRequest request, Token token) throws IOException {
        OptionalLong uploadLength = request.getCreationLength();
        String feedName = UploadFeed.findName(request.exchange());
        boolean isReplacement = uploadLength.isEmpty() && sessions.suspendUnusedUpload(token, request.path());
        TusSession session = sessions.createSession(token, request.path(), feedName, uploadLength);
        TusSessions.Key key = request.createKey(
                token, session.writer().getFileId(), session.uploadLength().isEmpty());
        if (session.uploadLength().equals(OptionalLong.of(0))) {
            session.writer().completeFile();
        } else {
            sessions.keepSession(key, session);
        }
        // Two clients with one token and path would otherwise replace each other's uploads in turn.
        if (key.isLive() && !isReplacement) {
            sessions.recordCreation(key);
        }
        request.exchange().setHeader("Location", request.formatLocation(key));
        request.exchange().sendEmptyResponse(HttpStatus.CREATED_201);
    }

    /** The offset must not change before the client's next request, so the earlier writer is fenced. */
    private void sendOffset(TusRequest request, TusSessions.Key key) throws IOException {
        String metadata = request.getMetadata();
        UploadStatus status = sessions.fenceUpload(key);
        // The client will consider the upload complete, but the gateway that received its last byte failed.
        if (status.getState() == UploadStatus.State.SUSPENDED
                && status.hasUploadLength()
                && status.getOffset() == status.getUploadLength()) {
            sessions.resumeSession(key, status).writer().completeFile();
        }
        HttpExchange exchange = request.exchange();
        if (status.hasUploadLength()) {
            exchange.setHeader(UPLOAD_LENGTH, Long.toString(status.getUploadLength()));
        } else {
            exchange.setHeader(UPLOAD_DEFER_LENGTH, "1");
        }
        if (!metadata.isEmpty()) {
            exchange.setHeader(UPLOAD_METADATA, metadata);
        }
        acknowledgeOffset(exchange, status.getOffset());
    }

    private void appendBody(TusRequest request, TusSessions.Key key) throws IOException {
        HttpExchange exchange = request.exchange();
        long offset = request.getPatchOffset();
        OptionalLong declaredLength = request.findNumber(UPLOAD_LENGTH);
        TusSession session = sessions.takeSession(key, offset, declaredLength.orElse(Long.MAX_VALUE));
        if (session == null) {
            UploadStatus status = sessions.fenceUpload(key);
            if (status.getOffset() != offset) {
                throw new HttpStatusException(
                        HttpStatus.CONFLICT_409,
                        "Upload-Offset is %d, but the upload is at %d".formatted(offset, status.getOffset()));
            }
            if (status.getState() == UploadStatus.State.COMPLETE) {
                exchange.readBody(bytes -> {
                    if (bytes.hasRemaining()) {
                        throw TusSession.createLengthError(offset);
                    }
                });
                acknowledgeOffset(exchange, offset);
                return;
            }
            session = sessions.resumeSession(key, status);
        }
        long durableLength;
        try {
            durableLength = continueSession(exchange, key, session, declaredLength);
        } catch (IOException | RuntimeException error) {
            session.writer().suspendFile();
            throw error;
        }
        acknowledgeOffset(exchange, durableLength);
    }

    /** Returns the durable length after the request's body. */
    private long continueSession(
            HttpExchange exchange, TusSessions.Key key, TusSession session, OptionalLong declaredLength)
            throws IOException {
        UploadWriter writer = session.writer();
        long maxLength = session.uploadLength().orElse(declaredLength.orElse(Long.MAX_VALUE));
        if (declaredLength.orElse(maxLength) != maxLength || maxLength < writer.getReceivedLength()) {
            throw TusRequest.createError("Upload-Length must not change, or be less than the bytes already sent");
        }
        session.appendBody(exchange, maxLength);
        if (writer.getReceivedLength() == maxLength) {
            writer.completeFile();
            return maxLength;
        }
        long offset = writer.flushReceivedBytes();
        if (declaredLength.isPresent() && session.uploadLength().isEmpty()) {
            // Every gateway must be able to learn the declared length.
            sessions.declareLength(key, maxLength);
            sessions.keepSession(key, new TusSession(writer, declaredLength));
        } else {
            sessions.keepSession(key, session);
        }
        return offset;
    }

    private static void acknowledgeOffset(HttpExchange exchange, long offset) throws IOException {
        exchange.setHeader(UPLOAD_OFFSET, Long.toString(offset));
        exchange.sendEmptyResponse(HttpStatus.NO_CONTENT_204);
    }
}
