package io.leasefs.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.leasefs.client.FileStatus;
import io.leasefs.client.InodeClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.ObjectClient;
import io.leasefs.gateway.admission.RequestAdmission;
import io.leasefs.gateway.download.ContentTypes;
import io.leasefs.gateway.download.DownloadHandler;
import io.leasefs.gateway.download.RangeSender;
import io.leasefs.gateway.download.RequestedPath;
import io.leasefs.http.FileVersion;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.http.RequestConditions;
import io.leasefs.http.Validators;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.Utf8Order;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.ObjectChecksum;
import io.leasefs.protocol.wire.RedeemedAccess;
import io.leasefs.protocol.wire.S3Signature;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.eclipse.jetty.http.DateGenerator;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Serves the read operations of S3, with the bucket in the path, and passes the others to {@link WriteHandler}. Each request uses the delegation that the leader
 * returns for its signature.
 */
public final class S3Handler {
    private static final ImmutableMap<String, String> HEADERS_BY_PARAMETER = ImmutableMap.of(
            "response-content-disposition", "Content-Disposition", "response-cache-control", "Cache-Control");

    private static final Set<String> OBJECT_PARAMETER_NAMES = Sets.union(
            HEADERS_BY_PARAMETER.keySet(),
            Set.of(SignatureParser.VERSION_2_KEY_PARAMETER, "Expires", "Signature", "tagging", "attributes"));

    /** Every bucket is in every region. */
    private static final Set<String> BUCKET_LIST_PARAMETER_NAMES =
            Set.of("max-buckets", "continuation-token", "prefix", "bucket-region");

    private final LeaseFsClient sharedClient;
    private final RequestAdmission admission;
    private final DownloadHandler downloads;
    private final boolean servesPrefixes;
    private final ByteString gatewaySecret;

    public S3Handler(
            LeaseFsClient sharedClient,
            RequestAdmission admission,
            DownloadHandler downloads,
            boolean servesPrefixes,
            ByteString gatewaySecret) {
        this.gatewaySecret = gatewaySecret;
        this.sharedClient = sharedClient;
        this.admission = admission;
        this.downloads = downloads;
        this.servesPrefixes = servesPrefixes;
    }

    /** Returns whether a request has an AWS signature. Its path does not matter, so a bucket may have any name. */
    public static boolean isSigned(HttpExchange exchange) throws HttpStatusException {
        Map<String, String> parameters = exchange.getAllParameters();
        return exchange.getHeader("Authorization").startsWith("AWS")
                || parameters.containsKey("X-Amz-Algorithm")
                || parameters.containsKey(SignatureParser.VERSION_2_KEY_PARAMETER);
    }

    public void handleRequest(HttpExchange exchange) throws IOException {
        try {
            if (S3Names.isWrite(
                    exchange.getMethod(), exchange.getAllParameters().keySet())) {
                admission.runUpload(exchange, this::routeWrite);
            } else {
                admission.runDownload(exchange, this::routeRead);
            }
        } catch (S3Exception error) {
            throw error.toResponse();
        } catch (HttpStatusException error) {
            throw S3Exception.fromStatus(error).toResponse();
        } catch (LeaseFsException error) {
            throw S3Exception.fromStatus(HttpStatusException.fromClusterError(error))
                    .toResponse();
        }
    }

    private void routeWrite(HttpExchange exchange) throws IOException {
        Map<String, String> parameters = exchange.getAllParameters();
        S3Signature signature = SignatureParser.parseSignature(exchange, parameters);
        WriteHandler.Operation operation = WriteHandler.selectOperation(exchange, parameters);
        RedeemedAccess access = redeemSignature(
                signature.toBuilder().setGatewaySecret(gatewaySecret).build());
        WriteHandler.runOperation(
                operation, WriteRequest.create(exchange, parameters, signature, access, createClient(access)));
    }

    private void routeRead(HttpExchange exchange) throws IOException {
        Map<String, String> parameters = exchange.getAllParameters();
        S3Signature signature = SignatureParser.parseSignature(exchange, parameters);
        String path = exchange.getPath();
        List<String> parts = Splitter.on('/').limit(3).splitToList(path);
        String bucket = parts.size() > 1 ? parts.get(1) : "";
        if (path.equals("/")) {
            checkParameters(parameters, BUCKET_LIST_PARAMETER_NAMES);
            listBuckets(exchange, redeemSignature(signature), parameters).sendDocument(exchange);
        } else if ((parts.size() < 3 || parts.get(2).isEmpty()) && parameters.containsKey("location")) {
            checkParameters(parameters, Set.of("location"));
            openBucket(exchange, signature, bucket, true);
            // An empty constraint means us-east-1.
            new XmlDocument("LocationConstraint", true).sendDocument(exchange);
        } else if ((parts.size() < 3 || parts.get(2).isEmpty()) && parameters.containsKey("versioning")) {
            checkParameters(parameters, Set.of("versioning"));
            openBucket(exchange, signature, bucket, true);
            new XmlDocument("VersioningConfiguration", true).sendDocument(exchange);
        } else if (parts.size() < 3 || parts.get(2).isEmpty()) {
            checkParameters(parameters, exchange.isHeadRequest() ? Set.of() : ObjectListing.PARAMETER_NAMES);
            sendBucket(exchange, signature, bucket, parameters);
        } else {
            checkParameters(parameters, OBJECT_PARAMETER_NAMES);
            RedeemedAccess access = redeemSignature(signature);
            if (access.getIsBucketMissing()) {
                throw S3Exception.createNoSuchBucket(bucket);
            }
            exchange.enableRangeOnHead();
            sendObject(exchange, createClient(access), path, parameters);
        }
    }

    /** Any other parameter selects another operation, such as {@code ?acl}, or a feature such as a version. An object without versions has the id "null". */
    static void checkParameters(Map<String, String> parameters, Set<String> knownNames) throws S3Exception {
        for (String name : parameters.keySet()) {
            if (!knownNames.contains(name)
                    && !name.equals("x-id")
                    && !(name.equals("versionId") && parameters.get(name).equals("null"))
                    && !Ascii.toLowerCase(name).startsWith("x-amz-")) {
                throw S3Exception.createNotImplemented("the parameter " + name);
            }
        }
    }

    private XmlDocument listBuckets(HttpExchange exchange, RedeemedAccess access, Map<String, String> parameters)
            throws IOException {
        Integer maxCount = parameters.containsKey("max-buckets")
                ? Ints.tryParse(parameters.get("max-buckets"))
                : Integer.valueOf(Integer.MAX_VALUE);
        if (maxCount == null || maxCount < 1) {
            throw S3Exception.createInvalidArgument("max-buckets must be an integer of at least 1");
        }
        String prefix = parameters.getOrDefault("prefix", "");
        String startAfterName = ContinuationTokens.decodeToken(parameters.getOrDefault("continuation-token", ""));
        var timesByName = new TreeMap<String, Long>(Utf8Order::compareStrings);
        // A prefix with a slash matches no bucket, and its signature does not cover the root.
        if (access.getBucketNamesList().contains("") && !prefix.contains("/")) {
            for (FileStatus entry : createClient(access).listDirectory("/")) {
                if (entry.isDirectory()) {
                    timesByName.put(entry.getName(), entry.modificationTimeMillis());
                }
            }
        } else {
            access.getBucketNamesList().forEach(name -> timesByName.put(name, 0L));
        }
        List<String> names = timesByName.tailMap(startAfterName, false).keySet().stream()
                .filter(name -> name.startsWith(prefix) && XmlDocument.NONCHARACTERS.matchesNoneOf(name))
                .toList();
        var xml = new XmlDocument("ListAllMyBucketsResult", true)
                .openElement("Owner")
                .addElement("ID", "leasefs")
                .closeElement()
                .openElement("Buckets");
        for (String name : Iterables.limit(names, maxCount)) {
            XmlDocument.reserveEntry(exchange, name);
            xml.openElement("Bucket")
                    .addElement("Name", name)
                    .addTime("CreationDate", timesByName.getOrDefault(name, 0L))
                    .closeElement();
        }
        xml.closeElement();
        if (names.size() > maxCount) {
            xml.addElement("ContinuationToken", ContinuationTokens.encodeToken(names.get(maxCount - 1)));
        }
        return xml;
    }

    private void sendBucket(HttpExchange exchange, S3Signature signature, String bucket, Map<String, String> parameters)
            throws IOException {
        boolean listsBucketDirectory = !parameters.getOrDefault("prefix", "").contains("/");
        LeaseFsClient client = openBucket(exchange, signature, bucket, listsBucketDirectory);
        XmlDocument listing = new ObjectListing(
                        exchange,
                        client,
                        bucket,
                        exchange.isHeadRequest() ? Map.of("max-keys", "0") : parameters,
                        servesPrefixes)
                .listObjects();
        // A bucket that was renamed meanwhile has looked empty, and a sync tool would delete its copy.
        openBucket(exchange, signature, bucket, listsBucketDirectory);
        listing.sendDocument(exchange);
    }

    /** Returns a client for the listing, or throws {@code NoSuchBucket}. */
    @CanIgnoreReturnValue
    private LeaseFsClient openBucket(
            HttpExchange exchange, S3Signature signature, String bucket, boolean listsBucketDirectory)
            throws IOException {
        try {
            RedeemedAccess access = redeemSignature(signature);
            LeaseFsClient client = createClient(access);
            // A token whose prefix lies below the bucket is not permitted to list the bucket's directory.
            boolean isKnownBucket = (exchange.isHeadRequest()
                            || exchange.hasParameter("location")
                            || exchange.hasParameter("versioning"))
                    && access.getBucketNamesList().contains(bucket);
            if (bucket.isEmpty()
                    || access.getIsBucketMissing()
                    || (listsBucketDirectory
                            && !isKnownBucket
                            && !new InodeClient(client)
                                    .listLoggedPage("/" + bucket, "", 1)
                                    .isDirectory())) {
                throw S3Exception.createNoSuchBucket(bucket);
            }
            return client;
        } catch (NotFoundException _) {
            if (listsBucketDirectory) {
                throw S3Exception.createNoSuchBucket(bucket);
            }
            // The prefix is not a valid path, so the client refuses it before any request and the cursor finds no key.
            return sharedClient;
        }
    }

    private void sendObject(HttpExchange exchange, LeaseFsClient client, String path, Map<String, String> parameters)
            throws IOException {
        var noSuchKey = new HttpStatusException(HttpStatus.NOT_FOUND_404, path + " is not a file");
        String normalizedPath = FilePath.parse(path).toString();
        if (path.equals(normalizedPath + "/")) {
            FileStatus status = client.getPrefixStatus(normalizedPath);
            if (status.isDirectory()) {
                sendDirectoryMarker(exchange, status);
                return;
            }
        }
        if (!normalizedPath.equals(path)) {
            throw noSuchKey;
        }
        try {
            downloads.sendCurrentFile(exchange, client, path, servesPrefixes, input -> {
                if (parameters.containsKey("tagging")) {
                    // aws-cli 2 reads the tags before it copies an object in parts.
                    new XmlDocument("Tagging", true).openElement("TagSet").sendDocument(exchange);
                } else if (parameters.containsKey("attributes")) {
                    sendAttributes(exchange, input);
                } else {
                    sendContent(
                            exchange,
                            new RequestedPath(client, path, exchange.getClocks().wallClock()),
                            input,
                            parameters);
                }
            });
        } catch (LeaseFsException error) {
            throw error.getCode() == ErrorCode.IS_DIRECTORY || error.getCode() == ErrorCode.NOT_DIRECTORY
                    ? noSuchKey
                    : error;
        }
    }

    private static void sendAttributes(HttpExchange exchange, LeaseFsInputStream input) throws IOException {
        long length = input.resolveLength();
        InodeStatus status = ObjectClient.getStatusAtOpen(input);
        var version = new FileVersion(
                status.getInodeId(), ChunkVersion.getWriterEpoch(status).value(), length);
        XmlDocument xml = new XmlDocument("GetObjectAttributesResponse", true)
                .addElement("ETag", version.formatEntityTag("").replace("\"", ""))
                .addElement("StorageClass", status.getIsOpen() ? ObjectListing.OPEN_STORAGE_CLASS : "STANDARD")
                .addElement("ObjectSize", length);
        ObjectChecksum checksum = status.getObjectAttributes().getChecksum();
        if (!checksum.getValue().isEmpty()) {
            ChecksumAlgorithm.addElement(xml.openElement("Checksum"), checksum)
                    .addElement("ChecksumType", ChecksumAlgorithm.formatType(checksum));
        }
        xml.sendDocument(exchange);
    }

    private static void sendContent(
            HttpExchange exchange, RequestedPath target, LeaseFsInputStream input, Map<String, String> parameters)
            throws IOException {
        Map<String, String> headers = ObjectHeaders.listResponseHeaders(exchange, input);
        // S3 clients require Last-Modified, also for a file that may still change within this second.
        headers.put(
                "Last-Modified",
                DateGenerator.formatDate(target.getModificationDate(input).getRequiredDate()));
        HEADERS_BY_PARAMETER.forEach((name, header) -> {
            if (parameters.containsKey(name)) {
                headers.put(header, encodeHeaderValue(parameters.get(name)));
            }
        });
        String contentType =
                Objects.requireNonNullElse(headers.remove("Content-Type"), ContentTypes.getContentType(target.path()));
        headers.forEach(exchange::setHeader);
        try {
            if (!RangeSender.trySendEarlierPrefix(exchange, target, input, contentType)) {
                RangeSender.sendFile(exchange, target, input, contentType);
            }
        } catch (IOException error) {
            // They describe neither an error's body nor the object that may have replaced this one.
            headers.keySet().forEach(exchange::removeHeader);
            throw error;
        }
    }

    /** S3 represents a directory by an empty object whose key ends with a slash. */
    private static void sendDirectoryMarker(HttpExchange exchange, FileStatus directory) throws IOException {
        exchange.setHeader("Last-Modified", DateGenerator.formatDate(directory.modificationTimeMillis()));
        if (!new RequestConditions(exchange)
                .trySendNotModified(new Validators(ObjectListing.formatEntityTag(directory), null))) {
            exchange.sendBody(HttpStatus.OK_200, "application/x-directory", new byte[0]);
        }
    }

    private RedeemedAccess redeemSignature(S3Signature signature) throws IOException {
        try {
            return sharedClient.redeemS3Signature(signature);
        } catch (LeaseFsException error) {
            throw error.getFailure().getIsAccessKeyUnknown()
                    ? new S3Exception(
                            HttpStatus.FORBIDDEN_403,
                            "InvalidAccessKeyId",
                            error.getFailure().getMessage())
                    : error;
        }
    }

    /** Jetty writes a header as Latin-1, and any other character as a space. Browsers accept UTF-8 in a file name. */
    private static String encodeHeaderValue(String value) {
        return ISO_8859_1.newEncoder().canEncode(value) ? value : new String(value.getBytes(UTF_8), ISO_8859_1);
    }

    private LeaseFsClient createClient(RedeemedAccess access) {
        return sharedClient.withToken(Token.fromRedeemedAccess(access));
    }
}
