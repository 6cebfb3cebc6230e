package io.leasefs.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ObjectClient;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ObjectChecksum;
import io.leasefs.protocol.wire.RedeemedAccess;
import io.leasefs.protocol.wire.S3Signature;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;

/**
 * A write whose signature the leader has verified.
 *
 * @param amzHeaders the signed {@code x-amz-} headers and query parameters, by their lowercase names
 * @param client acts with the write delegation
 * @param path as the request has it, so that of a directory's key ends with a slash
 */
record WriteRequest(
        HttpExchange exchange,
        Map<String, String> parameters,
        Map<String, String> amzHeaders,
        S3Signature signature,
        RedeemedAccess access,
        LeaseFsClient client,
        String path) {
    /** Ignoring one of these would let the client believe in a protection or an effect that it does not get. */
    private static final List<String> UNSUPPORTED_HEADER_PREFIXES = List.of(
            "x-amz-server-side-encryption",
            "x-amz-copy-source-server-side-encryption",
            "x-amz-object-lock-",
            "x-amz-grant-",
            "x-amz-if-match-",
            "x-amz-website-redirect-location",
            "x-amz-write-offset-bytes");

    private static final Set<String> PRIVATE_ACLS =
            Set.of("", "private", "bucket-owner-full-control", "bucket-owner-read");
    private static final Set<String> CHECKSUM_OPTIONS = Set.of("algorithm", "type", "mode");
    private static final Pattern CHECKSUM_VALUE = Pattern.compile("([A-Za-z0-9+/]{2,86}={0,2})(?:-([0-9]{1,5}))?");

    static WriteRequest create(
            HttpExchange exchange,
            Map<String, String> parameters,
            S3Signature signature,
            RedeemedAccess access,
            LeaseFsClient client)
            throws IOException {
        var amzHeaders = new TreeMap<String, String>();
        // A presigned URL of version 4 may have its headers in the query. Version 2 does not sign such parameters.
        parameters.forEach((name, value) -> {
            if (!signature.getIsVersion2() && Ascii.toLowerCase(name).startsWith("x-amz-")) {
                amzHeaders.put(Ascii.toLowerCase(name), new String(value.getBytes(UTF_8), ISO_8859_1));
            }
        });
        List<String> signedNames = SignatureParser.listSignedHeaders(signature);
        for (String name : exchange.getHeaderNames()) {
            // The signature covers these two in lines of their own.
            if (!name.startsWith("x-amz-") || name.equals("x-amz-date") || name.equals("x-amz-content-sha256")) {
                continue;
            }
            if (!signedNames.contains(name)) {
                throw new S3Exception(
                        HttpStatus.FORBIDDEN_403, "AccessDenied", "the signature does not cover the header " + name);
            }
            amzHeaders.put(name, exchange.getHeaderList(name));
        }
        var request = new WriteRequest(exchange, parameters, amzHeaders, signature, access, client, exchange.getPath());
        request.checkFeatures();
        return request;
    }

    static long parseNumber(String name, String text, long minValue, long maxValue) throws S3Exception {
        Long value = Longs.tryParse(text.strip());
        if (value == null || value < minValue || value > maxValue) {
            throw S3Exception.createInvalidArgument(
                    "%s must be an integer from %d to %d".formatted(name, minValue, maxValue));
        }
        return value;
    }

    /** Parses a Base64 value, which has the suffix "-N" if it is composed of N parts. */
    static ObjectChecksum parseChecksum(String algorithmName, String text) throws S3Exception {
        ChecksumAlgorithm algorithm = ChecksumAlgorithm.parseName(algorithmName);
        Matcher fields = CHECKSUM_VALUE.matcher(text.strip());
        if (!fields.matches() || !BaseEncoding.base64().canDecode(fields.group(1))) {
            throw S3Exception.createBadRequest("BadDigest", "the %s checksum is not in Base64".formatted(algorithm));
        }
        return algorithm
                .createChecksum(ByteString.copyFrom(BaseEncoding.base64().decode(fields.group(1))))
                .toBuilder()
                .setIsComposite(fields.group(2) != null)
                .setPartCount(fields.group(2) == null ? 0 : Integer.parseInt(fields.group(2)))
                .build();
    }

    /** Returns the value of an {@code x-amz-} header, or the empty string. */
    String getHeader(String name) {
        return amzHeaders.getOrDefault(name, "");
    }

    String getParameter(String name) {
        return parameters.getOrDefault(name, "");
    }

    String getBucket() {
        return Splitter.on('/').limit(3).splitToList(path).get(1);
    }

    String getKey() {
        return path.substring(getBucket().length() + 2);
    }

    ObjectClient getObjectClient() {
        return new ObjectClient(client);
    }

    /** Returns the path of the object. A path ignores repeated and trailing slashes, so a key with them would name another. */
    String getFilePath() throws IOException {
        if (!FilePath.parse(path).toString().equals(path)) {
            throw S3Exception.createInvalidArgument(
                    "a key must not have repeated slashes, and only an empty PutObject may have one that ends with a slash");
        }
        return path;
    }

    /** Returns the empty message without a header such as {@code x-amz-checksum-crc32}. */
    ObjectChecksum parseChecksumHeader() throws S3Exception {
        ObjectChecksum checksum = ObjectChecksum.getDefaultInstance();
        for (String name : amzHeaders.keySet()) {
            String suffix = name.startsWith(ChecksumAlgorithm.HEADER_PREFIX)
                    ? name.substring(ChecksumAlgorithm.HEADER_PREFIX.length())
                    : "";
            if (!suffix.isEmpty() && !CHECKSUM_OPTIONS.contains(suffix)) {
                if (!checksum.getAlgorithm().isEmpty()) {
                    throw S3Exception.createBadRequest(
                            "InvalidRequest", "a request has at most one x-amz-checksum- value");
                }
                checksum = parseChecksum(suffix, getHeader(name));
            }
        }
        return checksum;
    }

    /** Returns the S3 error for a failure of this request. */
    S3Exception translateError(IOException error) throws IOException {
        return switch (error) {
            case S3Exception s3Error -> s3Error;
            case HttpStatusException statusError -> S3Exception.fromStatus(statusError);
            case LeaseFsException clusterError -> translateClusterError(clusterError);
            default -> throw error;
        };
    }

    private S3Exception translateClusterError(LeaseFsException error) {
        String message = error.getFailure().getMessage();
        return switch (error.getCode()) {
            case NOT_FOUND ->
                new S3Exception(
                        HttpStatus.NOT_FOUND_404,
                        parameters.containsKey("uploadId") ? "NoSuchUpload" : "NoSuchBucket",
                        message);
            case LEASE_HELD -> new S3Exception(HttpStatus.CONFLICT_409, "ObjectIsOpen", message);
            case ALREADY_EXISTS, IS_DIRECTORY, NOT_DIRECTORY ->
                new S3Exception(HttpStatus.CONFLICT_409, "KeyConflict", message);
            case DIRECTORY_NOT_EMPTY -> new S3Exception(HttpStatus.CONFLICT_409, "BucketNotEmpty", message);
            // The gateway's session has expired, so a retry succeeds.
            case LEASE_LOST -> new S3Exception(HttpStatus.SERVICE_UNAVAILABLE_503, "ServiceUnavailable", message);
            default -> S3Exception.fromStatus(HttpStatusException.fromClusterError(error));
        };
    }

    private void checkFeatures() throws S3Exception {
        for (String name : amzHeaders.keySet()) {
            if (UNSUPPORTED_HEADER_PREFIXES.stream().anyMatch(name::startsWith)) {
                throw S3Exception.createNotImplemented("the header " + name);
            }
        }
        if (!PRIVATE_ACLS.contains(getHeader("x-amz-acl"))
                || !getHeader("x-amz-tagging").isEmpty()
                || Boolean.parseBoolean(getHeader("x-amz-bucket-object-lock-enabled"))) {
            throw S3Exception.createNotImplemented("a public x-amz-acl, x-amz-tagging or an object lock");
        }
    }
}
