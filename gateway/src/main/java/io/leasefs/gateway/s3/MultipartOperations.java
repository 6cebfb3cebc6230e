package io.leasefs.gateway.s3;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.error.AlreadyExistsException;
import io.leasefs.protocol.wire.ListMultipartUploads;
import io.leasefs.protocol.wire.ListParts;
import io.leasefs.protocol.wire.MultipartUploadPage;
import io.leasefs.protocol.wire.MultipartUploadStatus;
import io.leasefs.protocol.wire.ObjectAttributes;
import io.leasefs.protocol.wire.ObjectChecksum;
import io.leasefs.protocol.wire.ObjectEdit;
import io.leasefs.protocol.wire.PartPage;
import io.leasefs.protocol.wire.PartStatus;
import java.io.IOException;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;

/** The operations on a multipart upload, except for its {@link UploadCompletion}. The leader has all of its state. */
final class MultipartOperations {
    static final int MAX_PAGE_SIZE = 1000;

    private static final Pattern UPLOAD_ID = Pattern.compile("(?!0+$)[0-7][0-9a-f]{15}");

    private MultipartOperations() {}

    static void startUpload(WriteRequest request) throws IOException {
        ObjectAttributes.Builder attributes = ObjectHeaders.parseHeaders(request);
        ChecksumAlgorithm algorithm =
                ChecksumAlgorithm.parseOptionalName(request.getHeader("x-amz-checksum-algorithm"));
        String type = request.getHeader("x-amz-checksum-type");
        if (!Set.of("", "COMPOSITE", "FULL_OBJECT").contains(type)) {
            throw S3Exception.createInvalidArgument("x-amz-checksum-type must be COMPOSITE or FULL_OBJECT");
        }
        if (algorithm != null) {
            attributes
                    .getChecksumBuilder()
                    .setAlgorithm(algorithm.name())
                    .setIsComposite(
                            type.isEmpty() ? algorithm != ChecksumAlgorithm.CRC64NVME : type.equals("COMPOSITE"));
        }
        new RequestBody(request).readEmptyBody();
        long uploadId;
        try {
            uploadId = request.getObjectClient()
                    .applyEdit(ObjectEdit.newBuilder()
                            .setPath(request.getFilePath())
                            .setStartUpload(attributes))
                    .getUploadId();
        } catch (AlreadyExistsException error) {
            throw ObjectWriter.explainExistingPath(request, error);
        }
        if (algorithm != null) {
            request.exchange().setHeader("x-amz-checksum-algorithm", algorithm.name());
            request.exchange().setHeader("x-amz-checksum-type", ChecksumAlgorithm.formatType(attributes.getChecksum()));
        }
        createDocument(request, "InitiateMultipartUploadResult")
                .addElement("UploadId", formatUploadId(uploadId))
                .sendDocument(request.exchange());
    }

    static void putPart(WriteRequest request) throws IOException {
        int partNumber = (int)
                WriteRequest.parseNumber("partNumber", request.getParameter("partNumber"), 1, S3Names.MAX_PART_NUMBER);
        ObjectWriter writer = ObjectWriter.forPart(request, parseUploadId(request), partNumber);
        if (request.amzHeaders().containsKey(ObjectCopier.SOURCE_HEADER)) {
            new ObjectCopier(request)
                    .copyPart(
                            writer,
                            fetchPartPage(request, 0, 0)
                                    .getUploadAttributes()
                                    .getChecksum()
                                    .getAlgorithm());
        } else {
            writer.storeBody();
        }
    }

    static void abortUpload(WriteRequest request) throws IOException {
        request.getObjectClient()
                .applyEdit(ObjectEdit.newBuilder()
                        .setPath(request.getFilePath())
                        .setAbortUploadId(parseUploadId(request)));
        request.exchange().sendEmptyResponse(HttpStatus.NO_CONTENT_204);
    }

    static void listParts(WriteRequest request) throws IOException {
        int maxCount = parsePageSize(request, "max-parts");
        int marker = (int) WriteRequest.parseNumber(
                "part-number-marker",
                request.parameters().getOrDefault("part-number-marker", "0"),
                0,
                Integer.MAX_VALUE);
        PartPage page = fetchPartPage(request, marker, maxCount);
        XmlDocument xml = createDocument(request, "ListPartsResult")
                .addElement("UploadId", request.getParameter("uploadId"))
                .addElement("StorageClass", "STANDARD")
                .addElement("PartNumberMarker", marker)
                .addElement(
                        "NextPartNumberMarker",
                        page.getPartsCount() == 0
                                ? marker
                                : page.getPartsList().getLast().getPartNumber())
                .addElement("MaxParts", maxCount)
                .addElement("IsTruncated", page.getHasMore() && maxCount > 0);
        ObjectChecksum checksum = page.getUploadAttributes().getChecksum();
        if (!checksum.getAlgorithm().isEmpty()) {
            xml.addElement("ChecksumAlgorithm", checksum.getAlgorithm())
                    .addElement("ChecksumType", ChecksumAlgorithm.formatType(checksum));
        }
        for (PartStatus part : page.getPartsList()) {
            xml.openElement("Part")
                    .addElement("PartNumber", part.getPartNumber())
                    .addTime("LastModified", part.getModificationTimeMillis())
                    .addElement("ETag", formatPartTag(part.getMd5()))
                    .addElement("Size", part.getLength());
            ChecksumAlgorithm.addElement(xml, part.getChecksum()).closeElement();
        }
        xml.sendDocument(request.exchange());
    }

    static void listUploads(WriteRequest request) throws IOException {
        String bucketPath = "/" + request.getBucket() + "/";
        String prefix = request.getParameter("prefix");
        String delimiter = request.getParameter("delimiter");
        String keyMarker = request.getParameter("key-marker");
        String idMarker = request.getParameter("upload-id-marker");
        int maxCount = parsePageSize(request, "max-uploads");
        MultipartUploadPage page = request.getObjectClient()
                .listUploads(ListMultipartUploads.newBuilder()
                        .setPathPrefix(bucketPath + prefix)
                        .setStartAfterPath(keyMarker.isEmpty() ? "" : bucketPath + keyMarker)
                        .setStartAfterUploadId(
                                UPLOAD_ID.matcher(idMarker).matches()
                                        ? HexFormat.fromHexDigitsToLong(idMarker)
                                        : Long.MAX_VALUE)
                        .setMaxUploadCount(maxCount));
        boolean isEncoded = request.getParameter("encoding-type").equals("url");
        UnaryOperator<String> encoder = isEncoded ? S3Names::encodePath : UnaryOperator.identity();
        XmlDocument xml = new XmlDocument("ListMultipartUploadsResult", true)
                .addElement("Bucket", request.getBucket())
                .addKey("Prefix", encoder.apply(prefix))
                .addKey("Delimiter", encoder.apply(delimiter))
                .addKey("KeyMarker", encoder.apply(keyMarker))
                .addElement("UploadIdMarker", idMarker)
                .addElement("MaxUploads", maxCount)
                .addElement("IsTruncated", page.getHasMore() && maxCount > 0);
        if (isEncoded) {
            xml.addElement("EncodingType", "url");
        }
        if (page.getUploadsCount() > 0) {
            MultipartUploadStatus last = page.getUploadsList().getLast();
            xml.addKey("NextKeyMarker", encoder.apply(last.getPath().substring(bucketPath.length())))
                    .addElement("NextUploadIdMarker", formatUploadId(last.getUploadId()));
        }
        var commonPrefixes = new LinkedHashSet<String>();
        for (MultipartUploadStatus upload : page.getUploadsList()) {
            String key = upload.getPath().substring(bucketPath.length());
            XmlDocument.reserveEntry(request.exchange(), key);
            int delimiterIndex = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
            if (delimiterIndex >= 0) {
                commonPrefixes.add(key.substring(0, delimiterIndex + delimiter.length()));
            } else {
                xml.openElement("Upload")
                        .addKey("Key", encoder.apply(key))
                        .addElement("UploadId", formatUploadId(upload.getUploadId()))
                        .addElement("StorageClass", "STANDARD")
                        .addTime("Initiated", upload.getStartTimeMillis())
                        .closeElement();
            }
        }
        // The page of the marker has had the marker's prefix.
        commonPrefixes.removeIf(keyMarker::startsWith);
        commonPrefixes.forEach(text -> xml.openElement("CommonPrefixes")
                .addKey("Prefix", encoder.apply(text))
                .closeElement());
        xml.sendDocument(request.exchange());
    }

    static PartPage fetchPartPage(WriteRequest request, int startAfterNumber, int maxCount) throws IOException {
        return request.getObjectClient()
                .listParts(ListParts.newBuilder()
                        .setPath(request.getFilePath())
                        .setUploadId(parseUploadId(request))
                        .setStartAfterPartNumber(startAfterNumber)
                        .setMaxPartCount(maxCount));
    }

    static long parseUploadId(WriteRequest request) throws S3Exception {
        String text = request.getParameter("uploadId");
        if (!UPLOAD_ID.matcher(text).matches()) {
            throw new S3Exception(
                    HttpStatus.NOT_FOUND_404,
                    "NoSuchUpload",
                    "uploadId is not one that CreateMultipartUpload returned");
        }
        return HexFormat.fromHexDigitsToLong(text);
    }

    static String formatPartTag(ByteString md5) {
        return '"' + HexFormat.of().formatHex(md5.toByteArray()) + '"';
    }

    static XmlDocument createDocument(WriteRequest request, String rootName) {
        return new XmlDocument(rootName, true)
                .addElement("Bucket", request.getBucket())
                .addElement("Key", request.getKey());
    }

    private static String formatUploadId(long uploadId) {
        return HexFormat.of().toHexDigits(uploadId);
    }

    private static int parsePageSize(WriteRequest request, String name) throws S3Exception {
        String text = request.parameters().getOrDefault(name, Integer.toString(MAX_PAGE_SIZE));
        return (int) Math.min(MAX_PAGE_SIZE, WriteRequest.parseNumber(name, text, 0, Integer.MAX_VALUE));
    }
}
