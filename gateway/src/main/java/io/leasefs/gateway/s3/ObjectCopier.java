package io.leasefs.gateway.s3;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.ObjectClient;
import io.leasefs.gateway.download.RequestedPath;
import io.leasefs.http.FileVersion;
import io.leasefs.http.HttpExchange;
import io.leasefs.http.RequestConditions;
import io.leasefs.http.Validators;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.ObjectAttributes;
import io.leasefs.protocol.wire.ObjectChecksum;
import io.leasefs.protocol.wire.ObjectSource;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;

/** Serves CopyObject and UploadPartCopy. The bytes pass through the gateway. A live source ends at its last flush. */
final class ObjectCopier {
    static final String SOURCE_HEADER = "x-amz-copy-source";

    private static final Pattern RANGE = Pattern.compile("bytes=([0-9]{1,18})-([0-9]{1,18})");

    private final WriteRequest request;
    private final RequestedPath source;
    private final RequestConditions conditions;

    ObjectCopier(WriteRequest request) throws IOException {
        this.request = request;
        HttpExchange exchange = request.exchange();
        source = new RequestedPath(
                request.client(),
                parseSourcePath(request.getHeader(SOURCE_HEADER)),
                exchange.getClocks().wallClock());
        conditions = new RequestConditions(exchange, SOURCE_HEADER + "-");
        if (request.amzHeaders().keySet().stream()
                .anyMatch(name -> name.startsWith(SOURCE_HEADER)
                        && exchange.getHeader(name).isEmpty())) {
            throw S3Exception.createInvalidArgument(
                    SOURCE_HEADER + " and its conditions must be headers that are not empty");
        }
        new RequestBody(request).readEmptyBody();
    }

    void copyObject() throws IOException {
        String directive = request.getHeader("x-amz-metadata-directive");
        if (!Set.of("", "COPY", "REPLACE").contains(directive)) {
            throw S3Exception.createInvalidArgument("x-amz-metadata-directive must be COPY or REPLACE");
        }
        boolean replacesMetadata = directive.equals("REPLACE");
        String algorithmName = request.getHeader("x-amz-checksum-algorithm");
        boolean isInPlace = source.path().equals(request.path());
        if (isInPlace && !replacesMetadata && algorithmName.isEmpty()) {
            throw S3Exception.createBadRequest(
                    "InvalidRequest", "a copy of an object to itself must change its metadata");
        }
        SlowResponse.sendResult(request, onTransferStart -> {
            try (LeaseFsInputStream input = openSource()) {
                long length = input.resolveLength();
                FileVersion version = source.getVersion(input, length);
                checkConditions(input, version);
                ObjectAttributes sourceAttributes =
                        ObjectClient.getStatusAtOpen(input).getObjectAttributes();
                ObjectAttributes.Builder attributes = replacesMetadata
                        ? ObjectHeaders.parseHeaders(request)
                        : ObjectAttributes.newBuilder().addAllHeaders(sourceAttributes.getHeadersList());
                ObjectWriter writer = ObjectWriter.forObject(request, attributes, 0);
                if (isInPlace || hasSourceConditions()) {
                    writer.requireSource(ObjectSource.newBuilder()
                            .setPath(source.path())
                            .setFileId(version.fileId())
                            .setEpoch(version.writerEpoch())
                            .setLength(length)
                            .setIsPrefix(!isInPlace
                                    && ObjectClient.getStatusAtOpen(input).getIsOpen()));
                }
                return copyRange(
                        input,
                        length,
                        writer,
                        algorithmName.isEmpty() ? sourceAttributes.getChecksum().getAlgorithm() : algorithmName,
                        "CopyObjectResult",
                        onTransferStart);
            }
        });
    }

    void copyPart(ObjectWriter writer, String algorithmName) throws IOException {
        String rangeHeader = request.getHeader(SOURCE_HEADER + "-range");
        Matcher range = RANGE.matcher(rangeHeader);
        boolean hasRange = range.matches() && Long.parseLong(range.group(1)) <= Long.parseLong(range.group(2));
        if (!hasRange && !rangeHeader.isEmpty()) {
            throw S3Exception.createInvalidArgument(SOURCE_HEADER + "-range must be bytes=FIRST-LAST");
        }
        SlowResponse.sendResult(request, onTransferStart -> {
            try (LeaseFsInputStream input = openSource()) {
                FileVersion version = source.getVersion(input, input.resolveLength());
                if (hasRange) {
                    version = selectPrefix(input, version);
                }
                checkConditions(input, version);
                long endOffset = hasRange ? Long.parseLong(range.group(2)) + 1 : version.length();
                if (endOffset > version.length()) {
                    throw S3Exception.createBadRequest(
                            "InvalidRange", "the range ends beyond the source's length " + version.length());
                }
                input.seek(hasRange ? Long.parseLong(range.group(1)) : 0);
                return copyRange(
                        input,
                        endOffset - input.getPosition(),
                        writer,
                        algorithmName,
                        "CopyPartResult",
                        onTransferStart);
            }
        });
    }

    /** As in a download, a range may be of the earlier prefix of a growing file that the condition names. */
    private FileVersion selectPrefix(LeaseFsInputStream input, FileVersion currentVersion) throws IOException {
        List<String> tags = conditions.listRequiredEntityTags();
        FileVersion version = tags.size() == 1 ? FileVersion.parseEntityTag(tags.getFirst()) : null;
        return version != null && source.hasPrefix(input, version, version.length()) ? version : currentVersion;
    }

    private boolean hasSourceConditions() {
        return request.amzHeaders().keySet().stream().anyMatch(name -> name.startsWith(SOURCE_HEADER + "-if-"));
    }

    private void checkConditions(LeaseFsInputStream input, FileVersion version) throws IOException {
        conditions.checkSource(Validators.forFile(version, source.getModificationDate(input)));
    }

    private XmlDocument copyRange(
            LeaseFsInputStream input,
            long length,
            ObjectWriter writer,
            String algorithmName,
            String rootName,
            Runnable onTransferStart)
            throws IOException {
        ChecksumAlgorithm algorithm = ChecksumAlgorithm.parseOptionalName(algorithmName);
        List<ChecksumAlgorithm.Digest> digests = algorithm == null ? List.of() : List.of(algorithm.createDigest());
        ObjectWriter.StoredObject object;
        try {
            object = writer.storeContent(output -> {
                onTransferStart.run();
                try {
                    ObjectWriter.copyBytes(input, length, digests, output);
                } catch (NotFoundException _) {
                    throw createChangedSource();
                }
                return algorithm == null
                        ? ObjectChecksum.getDefaultInstance()
                        : algorithm.createChecksum(digests.getFirst().finishValue());
            });
        } catch (LeaseFsException error) {
            // A request without a condition succeeds when its client repeats it.
            boolean hasConditions =
                    hasSourceConditions() || new RequestConditions(request.exchange()).hasEditConditions();
            throw error.getCode() == ErrorCode.PRECONDITION_FAILED && !hasConditions ? createChangedSource() : error;
        }
        XmlDocument xml = new XmlDocument(rootName, true)
                .addElement("ETag", object.entityTag())
                .addTime("LastModified", source.wallClock().millis());
        return ChecksumAlgorithm.addElement(xml, object.checksum());
    }

    private S3Exception createChangedSource() {
        return new S3Exception(
                HttpStatus.SERVICE_UNAVAILABLE_503,
                "ServiceUnavailable",
                source.path() + " was replaced or deleted during the copy");
    }

    private LeaseFsInputStream openSource() throws IOException {
        try {
            if (FilePath.parse(source.path()).toString().equals(source.path())) {
                return request.client().openFile(source.path());
            }
        } catch (LeaseFsException error) {
            if (!Set.of(ErrorCode.NOT_FOUND, ErrorCode.IS_DIRECTORY, ErrorCode.NOT_DIRECTORY)
                    .contains(error.getCode())) {
                throw error;
            }
        }
        throw new S3Exception(HttpStatus.NOT_FOUND_404, "NoSuchKey", source.path() + " is not a file");
    }

    /** Unlike in the path of a request, S3 takes a plus sign for a space here. */
    private static String parseSourcePath(String header) throws S3Exception {
        List<String> parts = Splitter.on('?').limit(2).splitToList(header);
        if (parts.size() > 1 && !parts.get(1).equals("versionId=null")) {
            throw S3Exception.createNotImplemented("a version of the source");
        }
        try {
            String path = URLDecoder.decode(new String(parts.getFirst().getBytes(ISO_8859_1), UTF_8), UTF_8);
            checkArgument(path.indexOf('/', 1) > 0);
            return path.startsWith("/") ? path : "/" + path;
        } catch (IllegalArgumentException _) {
            throw S3Exception.createInvalidArgument(SOURCE_HEADER + " must be BUCKET/KEY, percent-encoded");
        }
    }
}
