package io.leasefs.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSet;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import io.leasefs.client.FileStatus;
import io.leasefs.client.InodeClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.http.Validators;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.error.PermissionDeniedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers ListObjectsV2, and ListObjects, which rclone uses by default. */
record ObjectListing(LeaseFsClient client, String bucket, Map<String, String> parameters, boolean servesPrefixes) {
    static final ImmutableSet<String> PARAMETER_NAMES = ImmutableSet.of(
            "list-type",
            "prefix",
            "delimiter",
            "max-keys",
            "encoding-type",
            "marker",
            "start-after",
            "continuation-token",
            "fetch-owner");

    private static final int MAX_KEY_COUNT = 1000;

    XmlDocument listObjects() throws IOException {
        XmlDocument listing;
        do {
            listing = tryListObjects();
        } while (listing == null);
        return listing;
    }

    /** Returns null if an open file is gone before its size is known, because the other keys may then match no state. */
    private @Nullable XmlDocument tryListObjects() throws IOException {
        String prefix = getParameter("prefix");
        String delimiter = getParameter("delimiter");
        if (!delimiter.isEmpty() && !delimiter.equals("/")) {
            throw S3Exception.createNotImplemented("a delimiter other than /");
        }
        int maxKeyCount = parseMaxKeyCount();
        var entries = new ArrayList<KeyCursor.Entry>();
        boolean isTruncated = false;
        // A path ignores repeated slashes, but no key has them.
        if (maxKeyCount > 0 && !("/" + prefix).contains("//")) {
            var cursor =
                    new KeyCursor(client, bucket, prefix, parseStartAfterKey(), delimiter.isEmpty(), maxKeyCount + 1);
            KeyCursor.Entry entry;
            while ((entry = cursor.readEntry()) != null && entries.size() < maxKeyCount) {
                entries.add(entry);
            }
            isTruncated = entry != null;
        }

        var xml = new XmlDocument("ListBucketResult", true)
                .addElement("Name", bucket)
                .addElement("Prefix", encodeKey(prefix))
                .addElement("MaxKeys", maxKeyCount)
                .addElement("IsTruncated", isTruncated);
        addParameter(xml, "Delimiter", "delimiter");
        addParameter(xml, "EncodingType", "encoding-type");
        addParameter(xml, "Marker", "marker");
        addParameter(xml, "StartAfter", "start-after");
        addParameter(xml, "ContinuationToken", "continuation-token");
        if (isTruncated && isVersion2()) {
            xml.addElement(
                    "NextContinuationToken",
                    BaseEncoding.base64Url()
                            .omitPadding()
                            .encode(entries.getLast().key().getBytes(UTF_8)));
        } else if (isTruncated) {
            xml.addElement("NextMarker", encodeKey(entries.getLast().key()));
        }
        int keyCount = 0;
        for (KeyCursor.Entry entry : entries) {
            if (entry.file() != null) {
                if (!tryAddObject(xml, entry.key(), entry.file())) {
                    return null;
                }
                keyCount++;
            }
        }
        for (KeyCursor.Entry entry : entries) {
            if (entry.file() == null) {
                xml.openElement("CommonPrefixes")
                        .addElement("Prefix", encodeKey(entry.key()))
                        .closeElement();
                keyCount++;
            }
        }
        return isVersion2() ? xml.addElement("KeyCount", keyCount) : xml;
    }

    /** S3 cannot mark a size as a lower bound, so this waits for the exact one unless {@code servesPrefixes}. Returns false if the file is gone. */
    private boolean tryAddObject(XmlDocument xml, String key, FileStatus listedFile) throws IOException {
        FileStatus file;
        try {
            file = listedFile.isLengthLowerBound() && !servesPrefixes ? resolveStatus(listedFile) : listedFile;
        } catch (NotFoundException _) {
            return false;
        }
        xml.openElement("Contents")
                .addElement("Key", encodeKey(key))
                .addTime("LastModified", file.modificationTimeMillis())
                .addElement(
                        "ETag",
                        Validators.forFile(
                                        listedFile.path(),
                                        file.inodeId(),
                                        file.length(),
                                        file.isOpen(),
                                        file.modificationTimeMillis())
                                .entityTag())
                .addElement("Size", file.length())
                .addElement("StorageClass", "STANDARD")
                .closeElement();
        return true;
    }

    private FileStatus resolveStatus(FileStatus listedFile) throws IOException {
        try {
            return new InodeClient(client).getUnreplacedFileStatus(listedFile.inodeId());
        } catch (PermissionDeniedException _) {
            // A signed request gets this for the id of a file that has left its prefix too.
            return client.getStatus(listedFile.path());
        }
    }

    private boolean isVersion2() {
        return getParameter("list-type").equals("2");
    }

    private int parseMaxKeyCount() throws S3Exception {
        Long count = Longs.tryParse(parameters.getOrDefault("max-keys", Integer.toString(MAX_KEY_COUNT)));
        if (count == null || count < 0) {
            throw S3Exception.createInvalidArgument("max-keys must be an integer of at least 0");
        }
        return (int) Math.min(count, MAX_KEY_COUNT);
    }

    private String parseStartAfterKey() throws S3Exception {
        String token = getParameter("continuation-token");
        try {
            return token.isEmpty()
                    ? getParameter(isVersion2() ? "start-after" : "marker")
                    : new String(BaseEncoding.base64Url().decode(token), UTF_8);
        } catch (IllegalArgumentException _) {
            throw S3Exception.createInvalidArgument("continuation-token is not one that a listing returned");
        }
    }

    private void addParameter(XmlDocument xml, String elementName, String parameterName) {
        if (!getParameter(parameterName).isEmpty()) {
            xml.addElement(elementName, encodeKey(getParameter(parameterName)));
        }
    }

    private String encodeKey(String key) {
        return getParameter("encoding-type").equals("url") ? S3Names.encodePath(key) : key;
    }

    private String getParameter(String name) {
        return parameters.getOrDefault(name, "");
    }
}
