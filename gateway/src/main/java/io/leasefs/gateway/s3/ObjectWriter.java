package io.leasefs.gateway.s3;

import com.google.protobuf.ByteString;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.ObjectClient;
import io.leasefs.client.read.CaptureMarkPage;
import io.leasefs.gateway.upload.EditConditions;
import io.leasefs.gateway.upload.UploadRequests;
import io.leasefs.http.FileVersion;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.RequestConditions;
import io.leasefs.protocol.CaptureMark;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.Manifests;
import io.leasefs.protocol.error.AlreadyExistsException;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.ObjectAttributes;
import io.leasefs.protocol.wire.ObjectChecksum;
import io.leasefs.protocol.wire.ObjectCreation;
import io.leasefs.protocol.wire.ObjectEdit;
import io.leasefs.protocol.wire.ObjectSource;
import io.leasefs.protocol.wire.Precondition;
import io.leasefs.protocol.wire.SetObjectChecksum;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** Writes an object or a part. It has no name until its close, so it appears whole and verified, or not at all. */
final class ObjectWriter {
    /** A body of up to this length is read before its file is created. The creation then has the checksum of its trailer. */
    private static final int MAX_BUFFERED_BYTES = 64 << 10;

    private static final int COPY_BUFFER_BYTES = 256 << 10;

    interface Output extends HttpExchange.BodyConsumer {
        /** Gives the next byte a capture time. */
        void startPacket(CaptureTime time);
    }

    interface Content {
        /** Returns the checksum to store, or the empty message. If it throws, nothing is stored. */
        ObjectChecksum writeBytes(Output output) throws IOException;
    }

    record StoredObject(String entityTag, ObjectChecksum checksum) {}

    private final WriteRequest request;
    private final CreateFile.Builder creation;

    private ObjectWriter(WriteRequest request, ObjectCreation.Builder object) throws IOException {
        this.request = request;
        this.creation = CreateFile.newBuilder()
                .setPath(request.getFilePath())
                .setCreateParents(true)
                .setPublishOnClose(true)
                .setObject(object);
    }

    static ObjectWriter forPart(WriteRequest request, long uploadId, int partNumber) throws IOException {
        return new ObjectWriter(
                request, ObjectCreation.newBuilder().setUploadId(uploadId).setPartNumber(partNumber));
    }

    /** Evaluates the request's conditions, which the leader checks again at the close. {@code uploadId} is 0 unless it completes an upload. */
    static ObjectWriter forObject(WriteRequest request, ObjectAttributes.Builder attributes, long uploadId)
            throws IOException {
        var writer = new ObjectWriter(
                request, ObjectCreation.newBuilder().setAttributes(attributes).setUploadId(uploadId));
        HttpExchange exchange = request.exchange();
        if (exchange.getHeaderList("If-None-Match").equals("*")
                && exchange.getHeaderList("If-Match").isEmpty()) {
            return writer;
        }
        if (new RequestConditions(exchange).hasEditConditions()) {
            Precondition precondition = writer.evaluateConditions();
            if (precondition == null) {
                return writer;
            }
            writer.creation.setPrecondition(precondition);
        }
        boolean canOverwrite = request.access().getCanOverwrite();
        writer.creation
                .setOverwrite(canOverwrite)
                .setReplaceManifest(!canOverwrite && Manifests.isManifest(request.path()));
        return writer;
    }

    /** Passes the next {@code length} bytes of {@code input} to {@code output} with their capture times, and to each of {@code digests}. */
    static void copyBytes(LeaseFsInputStream input, long length, List<ChecksumAlgorithm.Digest> digests, Output output)
            throws IOException {
        long endOffset = input.getPosition() + length;
        input.setExpectedEndOffset(endOffset);
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(length, COPY_BUFFER_BYTES));
        while (input.getPosition() < endOffset) {
            CaptureMarkPage page = ObjectClient.readCaptureMarkPage(input, input.getPosition(), endOffset);
            for (CaptureMark mark : page.marks()) {
                copyUpToOffset(input, mark.offset(), buffer, digests, output);
                output.startPacket(mark.time());
            }
            copyUpToOffset(input, page.endOffset(), buffer, digests, output);
        }
    }

    private static void copyUpToOffset(
            LeaseFsInputStream input,
            long endOffset,
            ByteBuffer buffer,
            List<ChecksumAlgorithm.Digest> digests,
            Output output)
            throws IOException {
        for (long remainingBytes = endOffset - input.getPosition();
                remainingBytes > 0;
                remainingBytes -= buffer.limit()) {
            if (input.read(buffer.clear().limit((int) Math.min(remainingBytes, COPY_BUFFER_BYTES))) < 0) {
                throw new EOFException("file %d ends %d bytes early".formatted(input.getFileId(), remainingBytes));
            }
            buffer.flip();
            digests.forEach(digest -> digest.addBytes(buffer));
            output.consumeBytes(buffer.duplicate());
        }
    }

    /** Returns the error for a path that exists, although the request may not replace it. */
    static IOException explainExistingPath(WriteRequest request, AlreadyExistsException error) throws IOException {
        String message = error.getFailure().getMessage();
        if (request.access().getCanOverwrite()
                || !request.exchange().getHeaderList("If-None-Match").isEmpty()) {
            return new S3Exception(HttpStatus.PRECONDITION_FAILED_412, "PreconditionFailed", message);
        }
        try {
            // The leader refuses the replacement that the request asks for, and records that in its audit log.
            CreateFile replacement = new ObjectWriter(request, ObjectCreation.newBuilder())
                    .creation
                    .setOverwrite(true)
                    .build();
            request.client().getUploadClient().createFile(replacement).abort();
        } catch (PermissionDeniedException _) {
            // The message below names the cause more exactly.
        }
        return new S3Exception(
                HttpStatus.FORBIDDEN_403, "AccessDenied", message + ", and replacing it needs the write permission");
    }

    /** Makes the publication fail unless the copy's source is unchanged. */
    void requireSource(ObjectSource.Builder source) {
        creation.getObjectBuilder().setSource(source);
    }

    /** Stores the request's body, and answers the request. */
    void storeBody() throws IOException {
        UploadRequests.checkFraming(request.exchange());
        var body = new RequestBody(request);
        long length = body.getDeclaredLength();
        byte[] bufferedBytes =
                length >= 0 && length <= MAX_BUFFERED_BYTES ? body.readAllBytes(MAX_BUFFERED_BYTES) : null;
        creation.getObjectBuilder().getAttributesBuilder().setChecksum(body.getChecksum());
        StoredObject object = storeContent(output -> {
            if (bufferedBytes != null) {
                output.consumeBytes(ByteBuffer.wrap(bufferedBytes));
            } else {
                body.readBody(output);
            }
            return body.getChecksum();
        });
        request.exchange().setHeader("ETag", object.entityTag());
        ObjectHeaders.listChecksumHeaders(object.checksum()).forEach(request.exchange()::setHeader);
        request.exchange().sendEmptyResponse(HttpStatus.OK_200);
    }

    StoredObject storeContent(Content content) throws IOException {
        try {
            return writeFile(request.client().getUploadClient().createFile(creation.build()), content);
        } catch (AlreadyExistsException error) {
            throw explainExistingPath(request, error);
        }
    }

    private StoredObject writeFile(LeaseFsOutputStream output, Content content) throws IOException {
        try {
            boolean isPart = creation.getObject().getPartNumber() != 0;
            ChecksumAlgorithm.Digest partDigest = ChecksumAlgorithm.MD5.createDigest();
            ObjectChecksum checksum = content.writeBytes(new Output() {
                @Override
                public void consumeBytes(ByteBuffer bytes) throws IOException {
                    if (isPart) {
                        partDigest.addBytes(bytes);
                    }
                    output.write(bytes);
                }

                @Override
                public void startPacket(CaptureTime time) {
                    output.startPacket(time);
                }
            });
            ByteString md5 = isPart ? partDigest.finishValue() : ByteString.EMPTY;
            if (isPart || !checksum.equals(creation.getObject().getAttributes().getChecksum())) {
                request.getObjectClient()
                        .applyEdit(ObjectEdit.newBuilder()
                                .setPath(creation.getPath())
                                .setSetChecksum(SetObjectChecksum.newBuilder()
                                        .setFileId(output.getFileId())
                                        .setChecksum(checksum)
                                        .setMd5(md5)));
            }
            output.close();
            var version =
                    new FileVersion(output.getFileId(), ObjectClient.getWriterEpoch(output), output.getPosition());
            return new StoredObject(
                    isPart ? MultipartOperations.formatPartTag(md5) : version.formatEntityTag(""), checksum);
        } catch (IOException | RuntimeException error) {
            output.abort();
            throw error;
        }
    }

    /** Returns null if the conditions hold for a path that does not exist. S3 answers {@code If-Match} with 404 then. */
    private @Nullable Precondition evaluateConditions() throws IOException {
        try {
            if (!request.exchange().getHeaderList("If-Match").isEmpty()
                    && request.getObjectClient().getStatus(request.path()).getIsOpen()) {
                throw LeaseFsException.create(
                        ErrorCode.LEASE_HELD, "%s is open for writing, so S3 cannot replace it", request.path());
            }
        } catch (NotFoundException error) {
            throw new S3Exception(
                    HttpStatus.NOT_FOUND_404, "NoSuchKey", error.getFailure().getMessage());
        }
        return EditConditions.evaluateUpload(request.exchange(), request.client(), request.path());
    }
}
