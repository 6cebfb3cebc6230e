package io.leasefs.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.http.FileVersion;
import io.leasefs.http.HttpStatusException;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.CompletedUpload;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.ListParts;
import io.leasefs.protocol.wire.ObjectAttributes;
import io.leasefs.protocol.wire.ObjectChecksum;
import io.leasefs.protocol.wire.PartPage;
import io.leasefs.protocol.wire.PartStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * Serves CompleteMultipartUpload: it copies the parts into a new file, whose close publishes the object and removes the upload in
 * one edit. Until then the upload is unchanged, so after any failure any gateway can start again.
 */
final class UploadCompletion {
    private static final long MIN_PART_BYTES = 5 << 20;
    private static final int PART_HEAP_BYTES = 400;
    private static final String CHECKSUM_ELEMENT_PREFIX = "Checksum";

    /** @param checksum the empty message if the request has none for this part */
    private record ListedPart(int number, String entityTag, ObjectChecksum checksum) {}

    private final WriteRequest request;
    private final long uploadId;
    private final ObjectChecksum expectedChecksum;
    private final List<ListedPart> listedParts = new ArrayList<>();
    private final long completionHash;

    private UploadCompletion(WriteRequest request) throws IOException {
        this.request = request;
        uploadId = MultipartOperations.parseUploadId(request);
        expectedChecksum = request.parseChecksumHeader();
        Hasher hasher = Hashing.sha256().newHasher().putLong(uploadId);
        var body = new RequestBody(request, ObjectChecksum.getDefaultInstance());
        for (XmlElement element : XmlElement.readDocument(request.exchange(), body, "CompleteMultipartUpload")
                .listChildren("Part")) {
            ListedPart part = parsePart(element);
            if (!listedParts.isEmpty() && part.number() <= listedParts.getLast().number()) {
                throw S3Exception.createBadRequest(
                        "InvalidPartOrder", "the part numbers must ascend, but %d does not".formatted(part.number()));
            }
            listedParts.add(part);
            hasher.putInt(part.number()).putString(part.entityTag(), UTF_8);
        }
        if (listedParts.isEmpty()) {
            throw XmlElement.createMalformed("it has no Part");
        }
        completionHash = hasher.hash().asLong() | 1;
    }

    static void completeUpload(WriteRequest request) throws IOException {
        var completion = new UploadCompletion(request);
        SlowResponse.sendResult(
                request, onTransferStart -> completion.describeObject(completion.completeOnce(onTransferStart)));
    }

    /** A retry succeeds if an earlier attempt has made the object, because that attempt's response may have been lost. */
    private ObjectWriter.StoredObject completeOnce(Runnable onTransferStart) throws IOException {
        try {
            return copyParts(onTransferStart);
        } catch (NotFoundException | HttpStatusException error) {
            ObjectWriter.StoredObject object = findCompletedObject();
            if (object == null) {
                throw error;
            }
            return object;
        }
    }

    /** The leader keeps only the last completions. The object of an older one is found while it has its key. */
    private ObjectWriter.@Nullable StoredObject findCompletedObject() throws IOException {
        try {
            PartPage page = request.getObjectClient()
                    .listParts(ListParts.newBuilder()
                            .setPath(request.getFilePath())
                            .setUploadId(uploadId)
                            .setCompletionHash(completionHash));
            CompletedUpload completion = page.getCompletion();
            return page.hasCompletion()
                    ? new ObjectWriter.StoredObject(
                            new FileVersion(completion.getFileId(), completion.getEpoch(), completion.getLength())
                                    .formatEntityTag(""),
                            completion.getChecksum())
                    : null;
        } catch (NotFoundException _) {
            return findObjectAtKey();
        }
    }

    private ObjectWriter.@Nullable StoredObject findObjectAtKey() throws IOException {
        try {
            InodeStatus status = request.getObjectClient().getStatus(request.getFilePath());
            return status.getObjectAttributes().getCompletionHash() == completionHash
                    ? new ObjectWriter.StoredObject(
                            new FileVersion(status.getInodeId(), status.getEpoch(), status.getLength())
                                    .formatEntityTag(""),
                            status.getObjectAttributes().getChecksum())
                    : null;
        } catch (NotFoundException _) {
            return null;
        }
    }

    private ObjectWriter.StoredObject copyParts(Runnable onTransferStart) throws IOException {
        var partsByNumber = new TreeMap<Integer, PartStatus>();
        PartPage page;
        do {
            page = MultipartOperations.fetchPartPage(
                    request, partsByNumber.isEmpty() ? 0 : partsByNumber.lastKey(), MultipartOperations.MAX_PAGE_SIZE);
            request.exchange().reserveMemory((long) PART_HEAP_BYTES * page.getPartsCount());
            page.getPartsList().forEach(part -> partsByNumber.put(part.getPartNumber(), part));
        } while (page.getHasMore());
        List<PartStatus> parts = selectParts(partsByNumber);
        ObjectChecksum declaration =
                page.getUploadAttributes().getChecksum().getAlgorithm().isEmpty()
                        ? expectedChecksum
                        : page.getUploadAttributes().getChecksum();
        ObjectAttributes.Builder attributes =
                page.getUploadAttributes().toBuilder().clearChecksum().setCompletionHash(completionHash);
        return ObjectWriter.forObject(request, attributes, uploadId).storeContent(output -> {
            onTransferStart.run();
            ObjectChecksum checksum = writeParts(parts, declaration, output);
            if (!expectedChecksum.getAlgorithm().isEmpty()
                    && !(expectedChecksum.getAlgorithm().equals(checksum.getAlgorithm())
                            && expectedChecksum.getValue().equals(checksum.getValue()))) {
                throw S3Exception.createBadRequest(
                        "BadDigest", ChecksumAlgorithm.getHeaderName(expectedChecksum) + " does not match the parts");
            }
            return checksum;
        });
    }

    private List<PartStatus> selectParts(Map<Integer, PartStatus> partsByNumber) throws S3Exception {
        var parts = new ArrayList<PartStatus>();
        for (ListedPart listedPart : listedParts) {
            PartStatus part = partsByNumber.get(listedPart.number());
            if (part == null
                    || !MultipartOperations.formatPartTag(part.getMd5()).equals(listedPart.entityTag())
                    || !(listedPart.checksum().getAlgorithm().isEmpty()
                            || listedPart.checksum().equals(part.getChecksum()))) {
                throw createInvalidPart(listedPart.number());
            }
            parts.add(part);
        }
        for (PartStatus part : parts.subList(0, parts.size() - 1)) {
            if (part.getLength() < MIN_PART_BYTES) {
                throw S3Exception.createBadRequest(
                        "EntityTooSmall",
                        "part %d has %d bytes, and only the last may have fewer than %d"
                                .formatted(part.getPartNumber(), part.getLength(), MIN_PART_BYTES));
            }
        }
        long length = parts.stream().mapToLong(PartStatus::getLength).sum();
        String expectedLength = request.getHeader("x-amz-mp-object-size");
        if (!expectedLength.isEmpty() && !expectedLength.equals(Long.toString(length))) {
            throw S3Exception.createBadRequest(
                    "InvalidRequest", "x-amz-mp-object-size is not the parts' length " + length);
        }
        return parts;
    }

    /** Returns the checksum of the algorithm and type of {@code declaration}. */
    private ObjectChecksum writeParts(List<PartStatus> parts, ObjectChecksum declaration, ObjectWriter.Output output)
            throws IOException {
        ChecksumAlgorithm algorithm = ChecksumAlgorithm.parseOptionalName(declaration.getAlgorithm());
        if (algorithm == null) {
            for (PartStatus part : parts) {
                writePart(part, List.of(), output);
            }
            return ObjectChecksum.getDefaultInstance();
        }
        ChecksumAlgorithm.Digest objectDigest = algorithm.createDigest();
        boolean isComposite = declaration.getIsComposite();
        for (PartStatus part : parts) {
            ChecksumAlgorithm.Digest digest = isComposite ? algorithm.createDigest() : objectDigest;
            writePart(part, List.of(digest), output);
            if (isComposite) {
                objectDigest.addBytes(digest.finishValue().asReadOnlyByteBuffer());
            }
        }
        return algorithm.createChecksum(objectDigest.finishValue()).toBuilder()
                .setIsComposite(isComposite)
                .setPartCount(isComposite ? parts.size() : 0)
                .build();
    }

    private void writePart(PartStatus part, List<ChecksumAlgorithm.Digest> digests, ObjectWriter.Output output)
            throws IOException {
        try (LeaseFsInputStream input = request.getObjectClient().openPart(part)) {
            ObjectWriter.copyBytes(input, part.getLength(), digests, output);
        } catch (NotFoundException _) {
            // This throws if the upload has ended. A late attempt may have replaced the part with the same bytes.
            PartPage _ = MultipartOperations.fetchPartPage(request, 0, 0);
            throw new S3Exception(
                    HttpStatus.SERVICE_UNAVAILABLE_503,
                    "ServiceUnavailable",
                    "part %d was replaced during the completion".formatted(part.getPartNumber()));
        }
    }

    private XmlDocument describeObject(ObjectWriter.StoredObject object) {
        XmlDocument xml = MultipartOperations.createDocument(request, "CompleteMultipartUploadResult")
                .addElement("Location", S3Names.encodePath(request.path()))
                .addElement("ETag", object.entityTag());
        return object.checksum().getValue().isEmpty()
                ? xml
                : ChecksumAlgorithm.addElement(xml, object.checksum())
                        .addElement("ChecksumType", ChecksumAlgorithm.formatType(object.checksum()));
    }

    private static ListedPart parsePart(XmlElement element) throws S3Exception {
        ObjectChecksum checksum = ObjectChecksum.getDefaultInstance();
        for (XmlElement child : element.children()) {
            if (child.name().startsWith(CHECKSUM_ELEMENT_PREFIX)
                    && !child.text().isEmpty()) {
                if (!checksum.getAlgorithm().isEmpty()) {
                    throw XmlElement.createMalformed("a Part has several checksums");
                }
                checksum = WriteRequest.parseChecksum(
                        child.name().substring(CHECKSUM_ELEMENT_PREFIX.length()),
                        child.text().toString());
            }
        }
        return new ListedPart(
                (int) WriteRequest.parseNumber("PartNumber", element.getChildText("PartNumber"), 0, Integer.MAX_VALUE),
                ObjectListing.quoteEntityTag(element.getChildText("ETag")),
                checksum);
    }

    private static S3Exception createInvalidPart(int partNumber) {
        return S3Exception.createBadRequest(
                "InvalidPart", "the upload has no part %d with this ETag and checksum".formatted(partNumber));
    }
}
