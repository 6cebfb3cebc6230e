package io.leasefs.gateway.s3;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.ObjectClient;
import io.leasefs.http.HttpExchange;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.ObjectAttributes;
import io.leasefs.protocol.wire.ObjectChecksum;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Converts between the headers of an object and its stored attributes. */
final class ObjectHeaders {
    private static final String METADATA_PREFIX = "x-amz-meta-";
    private static final int MAX_METADATA_BYTES = 2 << 10;

    /** With the other headers of a response, these stay within the 8 KiB that Jetty and proxies accept. */
    private static final int MAX_HEADER_BYTES = 6 << 10;

    private static final List<String> STANDARD_NAMES = List.of(
            "cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires");
    private static final Pattern METADATA_NAME = Pattern.compile(METADATA_PREFIX + "[a-z0-9!#$%&'*+.^_`|~-]+");
    private static final CharMatcher CONTROL_CHARACTERS =
            CharMatcher.inRange('\0', '\u001f').and(CharMatcher.isNot('\t'));
    private static final Pattern MEDIA_TYPE = Pattern.compile("(video|audio)/[a-z0-9.-]+");

    private ObjectHeaders() {}

    static ObjectAttributes.Builder parseHeaders(WriteRequest request) throws S3Exception {
        ObjectAttributes.Builder attributes = ObjectAttributes.newBuilder();
        for (String name : STANDARD_NAMES) {
            String value = request.exchange().getHeaderList(name);
            if (name.equals("content-encoding")) {
                value = Splitter.on(',')
                        .splitToStream(value)
                        .filter(coding -> !coding.strip().equals("aws-chunked"))
                        .collect(Collectors.joining(","))
                        .strip();
            }
            if (!value.isEmpty()) {
                attributes.addHeadersBuilder().setName(name).setValue(value);
            }
        }
        int metadataBytes = 0;
        for (String name : Sets.filter(request.amzHeaders().keySet(), key -> key.startsWith(METADATA_PREFIX))) {
            String value = request.getHeader(name);
            // A query parameter can have any characters.
            if (!METADATA_NAME.matcher(name).matches() || CONTROL_CHARACTERS.matchesAnyOf(value)) {
                throw S3Exception.createInvalidArgument(
                        "each name and value of the metadata must be valid in an HTTP header");
            }
            attributes.addHeadersBuilder().setName(name).setValue(value);
            metadataBytes += name.length() - METADATA_PREFIX.length() + value.length();
        }
        if (metadataBytes > MAX_METADATA_BYTES || attributes.build().getSerializedSize() > MAX_HEADER_BYTES) {
            throw S3Exception.createBadRequest(
                    "MetadataTooLarge",
                    "the user metadata has at most %d bytes, and all stored headers at most %d"
                            .formatted(MAX_METADATA_BYTES, MAX_HEADER_BYTES));
        }
        return attributes;
    }

    /**
     * rclone, which stores the metadata {@code mtime}, takes an object's MD5 hash from its ETag or else from {@code md5chksum}. Without
     * that, {@code rclone sync --checksum} would compare only sizes. The body of {@code request} must be the whole object.
     */
    static ObjectAttributes.Builder addHashForRclone(WriteRequest request, ObjectAttributes.Builder attributes) {
        String hash = request.exchange().getHeader("Content-MD5");
        if (!hash.isEmpty()
                && request.amzHeaders().containsKey(METADATA_PREFIX + "mtime")
                && !request.amzHeaders().containsKey(METADATA_PREFIX + "md5chksum")) {
            attributes
                    .addHeadersBuilder()
                    .setName(METADATA_PREFIX + "md5chksum")
                    .setValue(hash);
        }
        return attributes;
    }

    /** Returns the headers that describe {@code input}, in a mutable map that ignores the case of names. */
    static Map<String, String> listResponseHeaders(HttpExchange exchange, LeaseFsInputStream input) {
        var headers = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
        InodeStatus status = ObjectClient.getStatusAtOpen(input);
        ObjectAttributes attributes = status.getObjectAttributes();
        attributes.getHeadersList().forEach(header -> headers.put(header.getName(), header.getValue()));
        headers.putIfAbsent("Cache-Control", "private, no-cache");
        if (!status.hasObjectAttributes()) {
            // rclone prefers this time, which equals that of a listing.
            headers.put(METADATA_PREFIX + "mtime", Long.toString(input.getModificationTimeMillis() / 1000));
        }
        if (input.isFileOpen()) {
            headers.put("x-amz-storage-class", ObjectListing.OPEN_STORAGE_CLASS);
        }
        String contentType = headers.get("Content-Type");
        if (contentType != null && !MEDIA_TYPE.matcher(contentType).matches()) {
            // A stored page would otherwise run its scripts with the credentials that the browser has saved for this
            // gateway.
            headers.put("Content-Security-Policy", "sandbox");
        }
        // boto3 fails on a response with status 304 that has a checksum.
        if (Ascii.equalsIgnoreCase(exchange.getHeader("x-amz-checksum-mode"), "ENABLED")
                && Stream.of("Range", "If-None-Match", "If-Modified-Since")
                        .map(exchange::getHeader)
                        .allMatch(String::isEmpty)) {
            headers.putAll(listChecksumHeaders(attributes.getChecksum()));
        }
        return headers;
    }

    static Map<String, String> listChecksumHeaders(ObjectChecksum checksum) {
        return checksum.getValue().isEmpty()
                ? Map.of()
                : Map.of(
                        ChecksumAlgorithm.getHeaderName(checksum),
                        ChecksumAlgorithm.formatValue(checksum),
                        "x-amz-checksum-type",
                        ChecksumAlgorithm.formatType(checksum));
    }
}
