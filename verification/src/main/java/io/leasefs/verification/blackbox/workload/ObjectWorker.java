package io.leasefs.verification.blackbox.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.verification.blackbox.history.ObjectVersion;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import io.leasefs.verification.blackbox.workload.SharedObjects.SharedKey;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads, replaces and deletes the shared S3 key, with and without conditions. */
record ObjectWorker(S3Client s3, OperationRecorder recorder, SharedObjects objects, Random random) {
    private static final byte[] NO_BODY = {};

    /** A write request whose preparation, such as the upload of its part, has succeeded. */
    private record Write(String method, String query, ByteString body) {}

    void runOperation() throws IOException {
        SharedKey key = objects.pickKey();
        int choice = random.nextInt(6);
        if (choice < 2) {
            recorder.recordCall(Request.forScope(OperationType.GET_OBJECT, key.path), () -> getObject(key));
        } else if (choice == 2) {
            recordWrite(
                    OperationType.DELETE_OBJECT, key, ObjectVersion.ABSENT, new Write("DELETE", "", ByteString.EMPTY));
        } else {
            long version = key.allocateVersion();
            byte[] content = RecordCodec.encodeRecord(key.path, version, 0, Math.toIntExact(version));
            Write write =
                    choice == 3 ? uploadPart(key.path, content) : new Write("PUT", "", ByteString.copyFrom(content));
            recordWrite(OperationType.PUT_OBJECT, key, version, write);
        }
    }

    /** Returns the version of {@code content}, which must be that of one whole write of {@code path}. */
    static Response decodeObject(String path, byte[] content) throws IOException {
        if (content.length == 0) {
            throw new RecordCodec.CorruptContentException(path + " is empty");
        }
        return Response.ofLength(RecordCodec.decodeFile(path, content).length(), false);
    }

    private Response getObject(SharedKey key) throws IOException {
        HttpResponse<byte[]> response = s3.exchangeRequest("GET", key.path, "", Map.of(), NO_BODY);
        if (response.statusCode() == 404) {
            return Response.ofLength(ObjectVersion.ABSENT, false);
        }
        Response object = decodeObject(key.path, checkSuccess(response).body());
        noteVersion(key, object.length(), response);
        return object;
    }

    private Write uploadPart(String path, byte[] content) throws IOException {
        HttpResponse<byte[]> upload = checkSuccess(s3.exchangeRequest("POST", path, "uploads=", Map.of(), NO_BODY));
        Matcher uploadId = Pattern.compile("<UploadId>(.*?)</UploadId>").matcher(new String(upload.body(), UTF_8));
        if (!uploadId.find()) {
            throw new IllegalStateException("the response to CreateMultipartUpload of " + path + " has no UploadId");
        }
        String query = "uploadId=" + uploadId.group(1);
        String tag = checkSuccess(s3.exchangeRequest("PUT", path, "partNumber=1&" + query, Map.of(), content))
                .headers()
                .firstValue("ETag")
                .orElseThrow();
        String parts = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + tag
                + "</ETag></Part></CompleteMultipartUpload>";
        return new Write("POST", query, ByteString.copyFromUtf8(parts));
    }

    private void recordWrite(OperationType type, SharedKey key, long version, Write write) {
        long expectedVersion = pickExpectedVersion(type, key);
        String tag = key.tagsByVersion.get(expectedVersion);
        Map<String, String> condition = tag != null
                ? Map.of("If-Match", tag)
                : expectedVersion == ObjectVersion.ABSENT ? Map.of("If-None-Match", "*") : Map.of();
        Response result = recorder.recordCall(Request.forWriter(type, key.path, version, expectedVersion), () -> {
            HttpResponse<byte[]> response = s3.exchangeRequest(
                    write.method(),
                    key.path,
                    write.query(),
                    condition,
                    write.body().toByteArray());
            String text = new String(response.body(), UTF_8);
            if (text.contains("<Code>PreconditionFailed<") || text.contains("<Code>NoSuchKey<")) {
                throw new RejectedException(ErrorCode.ALREADY_EXISTS, ErrorCode.NOT_FOUND);
            }
            // A slow completion sends status 200 before its result.
            if (text.contains("<Error>") || (write.method().equals("POST") && !text.contains("<ETag>"))) {
                throw new IOException("S3 response " + text.strip());
            }
            noteVersion(key, version, checkSuccess(response));
            return Response.OK;
        });
        if (result.outcome() == Outcome.UNKNOWN) {
            key.unknownCount.incrementAndGet();
        }
    }

    private long pickExpectedVersion(OperationType type, SharedKey key) {
        long version = random.nextBoolean() ? key.lastSeenVersion : ObjectVersion.ABSENT;
        boolean isExpressible = version != ObjectVersion.ABSENT || type == OperationType.PUT_OBJECT;
        return isExpressible && random.nextInt(3) > 0 ? version : ObjectVersion.ANY;
    }

    private static void noteVersion(SharedKey key, long version, HttpResponse<byte[]> response) {
        response.headers().firstValue("ETag").ifPresent(tag -> {
            key.tagsByVersion.put(version, tag);
            key.lastSeenVersion = version;
        });
    }

    private static HttpResponse<byte[]> checkSuccess(HttpResponse<byte[]> response) throws IOException {
        if (response.statusCode() != 200 && response.statusCode() != 204) {
            throw new IOException("HTTP status " + response.statusCode());
        }
        return response;
    }
}
