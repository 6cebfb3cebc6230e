package io.leasefs.gateway.s3;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.leasefs.http.FileVersion;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.RequestConditions;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.wire.ObjectEdit;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;

/** Selects and runs the operations that need keys which can write. */
final class WriteHandler {
    private static final int MAX_BUCKET_CONFIGURATION_BYTES = 4 << 10;
    private static final Pattern BUCKET_NAME =
            Pattern.compile("(?![0-9]+(\\.[0-9]+){3}$)(?!.*(\\.[.-]|-\\.))[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");
    private static final Set<String> VERSION_2_PARAMETER_NAMES =
            Set.of(SignatureParser.VERSION_2_KEY_PARAMETER, "Expires", "Signature");

    /** @param parameterNames the query parameters that it may have. The first one selects it, if it has any */
    record Operation(String method, boolean hasKey, Handler handler, List<String> parameterNames) {
        Operation(String method, boolean hasKey, Handler handler, String... parameterNames) {
            this(method, hasKey, handler, List.of(parameterNames));
        }
    }

    interface Handler {
        void handleRequest(WriteRequest request) throws IOException;
    }

    private static final Operation CREATE_BUCKET = new Operation("PUT", false, WriteHandler::createBucket);

    /** The first match applies. */
    private static final List<Operation> OPERATIONS = List.of(
            new Operation("POST", true, MultipartOperations::startUpload, "uploads"),
            new Operation("PUT", true, MultipartOperations::putPart, "uploadId", "partNumber"),
            new Operation("POST", true, UploadCompletion::completeUpload, "uploadId"),
            new Operation("DELETE", true, MultipartOperations::abortUpload, "uploadId"),
            new Operation(
                    "GET",
                    true,
                    MultipartOperations::listParts,
                    "uploadId",
                    "max-parts",
                    "part-number-marker",
                    "encoding-type"),
            new Operation(
                    "GET",
                    false,
                    MultipartOperations::listUploads,
                    "uploads",
                    "prefix",
                    "delimiter",
                    "key-marker",
                    "upload-id-marker",
                    "max-uploads",
                    "encoding-type"),
            new Operation("POST", false, DeleteOperations::deleteObjects, "delete"),
            new Operation("PUT", true, WriteHandler::putObject),
            new Operation("DELETE", true, DeleteOperations::deleteObject),
            new Operation("DELETE", false, DeleteOperations::deleteBucket),
            CREATE_BUCKET);

    private WriteHandler() {}

    static Operation selectOperation(HttpExchange exchange, Map<String, String> parameters) throws IOException {
        List<String> parts = Splitter.on('/').limit(3).splitToList(exchange.getPath());
        boolean hasKey = parts.size() == 3 && !parts.get(2).isEmpty();
        boolean isVersion2 = parameters.containsKey(SignatureParser.VERSION_2_KEY_PARAMETER);
        for (Operation operation : OPERATIONS) {
            List<String> names = operation.parameterNames();
            if (parts.size() > 1
                    && !parts.get(1).isEmpty()
                    && operation.method().equals(exchange.getMethod())
                    && operation.hasKey() == hasKey
                    && (hasKey || !isVersion2)
                    && (names.isEmpty() || parameters.containsKey(names.getFirst()))) {
                S3Handler.checkParameters(parameters, Sets.union(Set.copyOf(names), VERSION_2_PARAMETER_NAMES));
                return operation;
            }
        }
        throw S3Exception.createNotImplemented("the method " + exchange.getMethod() + " with this path and query");
    }

    static void runOperation(Operation operation, WriteRequest request) throws IOException {
        if (request.access().getIsBucketMissing() && !operation.equals(CREATE_BUCKET)) {
            throw S3Exception.createNoSuchBucket(request.getBucket());
        }
        try {
            operation.handler().handleRequest(request);
        } catch (IOException error) {
            throw request.translateError(error);
        }
    }

    /** As in us-east-1, it succeeds for an existing bucket. rclone sends it before an upload, also with a token for a part of the bucket. */
    private static void createBucket(WriteRequest request) throws IOException {
        // Every bucket is in every region.
        byte[] _ = new RequestBody(request).readAllBytes(MAX_BUCKET_CONFIGURATION_BYTES);
        String bucket = request.getBucket();
        List<String> ownNames = request.access().getBucketNamesList();
        if (request.access().getIsBucketMissing() || !(ownNames.contains("") || ownNames.contains(bucket))) {
            if (!BUCKET_NAME.matcher(bucket).matches()) {
                throw S3Exception.createBadRequest(
                        "InvalidBucketName",
                        "a new bucket's name is a host name of 3 to 63 lowercase letters, digits, dots and hyphens");
            }
            request.getObjectClient()
                    .applyEdit(ObjectEdit.newBuilder().setPath("/" + bucket).setPutDirectory(true));
        }
        request.exchange().setHeader("Location", S3Names.encodePath("/" + bucket));
        request.exchange().sendEmptyResponse(HttpStatus.OK_200);
    }

    private static void putObject(WriteRequest request) throws IOException {
        if (request.amzHeaders().containsKey(ObjectCopier.SOURCE_HEADER)) {
            new ObjectCopier(request).copyObject();
        } else if (request.path().endsWith("/") && !request.path().contains("//")) {
            putDirectory(request);
        } else {
            ObjectWriter.forObject(
                            request, ObjectHeaders.addHashForRclone(request, ObjectHeaders.parseHeaders(request)), 0)
                    .storeBody();
        }
    }

    /** S3 represents a directory by an empty object whose key ends with a slash. */
    private static void putDirectory(WriteRequest request) throws IOException {
        if (new RequestConditions(request.exchange()).hasEditConditions()) {
            throw S3Exception.createNotImplemented("a condition for a key that ends with a slash");
        }
        new RequestBody(request).readEmptyBody();
        request.getObjectClient()
                .applyEdit(ObjectEdit.newBuilder().setPath(request.path()).setPutDirectory(true));
        request.exchange()
                .setHeader(
                        "ETag",
                        new FileVersion(
                                        request.getObjectClient()
                                                .getStatus(request.path())
                                                .getInodeId(),
                                        0,
                                        0)
                                .formatEntityTag(""));
        request.exchange().sendEmptyResponse(HttpStatus.OK_200);
    }
}
