package io.leasefs.gateway.s3;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Longs;
import io.leasefs.client.FileStatus;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.ListingPage;
import io.leasefs.client.ResolvedListing;
import io.leasefs.http.FileVersion;
import io.leasefs.http.HttpExchange;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.Utf8Order;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FileHealth;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers ListObjectsV2, ListObjects, which rclone uses by default, and ListObjectVersions, with one version per key. */
record ObjectListing(
        HttpExchange exchange,
        LeaseFsClient client,
        String bucket,
        Map<String, String> parameters,
        boolean servesPrefixes) {
    static final ImmutableSet<String> PARAMETER_NAMES = ImmutableSet.of(
            "list-type",
            "prefix",
            "delimiter",
            "max-keys",
            "encoding-type",
            "marker",
            "start-after",
            "continuation-token",
            "fetch-owner",
            "versions",
            "key-marker",
            "version-id-marker");

    /** The storage class of a file that is open for writing or in recovery. Every S3 client shows this field. */
    static final String OPEN_STORAGE_CLASS = "OPEN";

    private static final int MAX_KEY_COUNT = 1000;

    XmlDocument listObjects() throws IOException {
        String prefix = getParameter("prefix");
        String delimiter = getParameter("delimiter");
        if (!delimiter.isEmpty() && !delimiter.equals("/")) {
            throw S3Exception.createNotImplemented("a delimiter other than /");
        }
        int maxKeyCount = parseMaxKeyCount();
        ListingPage page = new ResolvedListing(client, servesPrefixes).listPage(() -> readPage(maxKeyCount));
        List<FileStatus> entries = page.entries();
        boolean isTruncated = page.hasMore();
        FileStatus marker = entries.isEmpty() && maxKeyCount > 0 ? findDirectoryMarker() : null;

        var xml = new XmlDocument(listsVersions() ? "ListVersionsResult" : "ListBucketResult", true)
                .addElement("Name", bucket)
                .addKey("Prefix", encodeKey(prefix))
                .addElement("MaxKeys", maxKeyCount)
                .addElement("IsTruncated", isTruncated);
        addParameter(xml, "Delimiter", "delimiter");
        addParameter(xml, "EncodingType", "encoding-type");
        addParameter(xml, "Marker", "marker");
        addParameter(xml, "KeyMarker", "key-marker");
        addParameter(xml, "StartAfter", "start-after");
        addParameter(xml, "ContinuationToken", "continuation-token");
        if (isTruncated && isVersion2()) {
            xml.addElement("NextContinuationToken", ContinuationTokens.encodeToken(getKey(entries.getLast())));
        } else if (isTruncated && listsVersions()) {
            xml.addKey("NextKeyMarker", encodeKey(getKey(entries.getLast()))).addElement("NextVersionIdMarker", "null");
        } else if (isTruncated) {
            xml.addKey("NextMarker", encodeKey(getKey(entries.getLast())));
        }
        entries.stream()
                .filter(entry -> !entry.isDirectory() || delimiter.isEmpty())
                .forEach(file -> addObject(xml, getKey(file), file));
        if (marker != null) {
            addObject(xml, prefix, marker);
        }
        for (FileStatus entry : entries) {
            if (entry.isDirectory() && !delimiter.isEmpty()) {
                xml.openElement("CommonPrefixes")
                        .addKey("Prefix", encodeKey(getKey(entry)))
                        .closeElement();
            }
        }
        return isVersion2() ? xml.addElement("KeyCount", marker != null ? 1 : entries.size()) : xml;
    }

    /** The path of a directory in the result ends with a slash, as its key does. */
    private ListingPage readPage(int maxKeyCount) throws IOException {
        String prefix = getParameter("prefix");
        var entries = new ArrayList<FileStatus>();
        // A path ignores repeated slashes, but no key has them.
        if (maxKeyCount == 0 || ("/" + prefix).contains("//")) {
            return new ListingPage(entries, false, true);
        }
        boolean isRecursive = getParameter("delimiter").isEmpty();
        var cursor = new KeyCursor(client, bucket, prefix, parseStartAfterKey(), isRecursive, maxKeyCount + 1);
        KeyCursor.Entry entry;
        while ((entry = cursor.readEntry()) != null && entries.size() < maxKeyCount) {
            XmlDocument.reserveEntry(exchange, entry.key());
            entries.add(entry.file() != null ? entry.file() : createDirectoryStatus(entry.key()));
        }
        return new ListingPage(entries, entry != null, true);
    }

    /** Returns the directory that the prefix names, if the listing starts before its key. Without that key, clients take it for missing. */
    private @Nullable FileStatus findDirectoryMarker() throws IOException {
        String prefix = getParameter("prefix");
        if (!prefix.endsWith("/")
                || ("/" + prefix).contains("//")
                || Utf8Order.compareStrings(prefix, parseStartAfterKey()) <= 0) {
            return null;
        }
        try {
            FileStatus status = client.getPrefixStatus("/" + bucket + "/" + prefix);
            return status.isDirectory() ? status : null;
        } catch (LeaseFsException error) {
            if (error.getCode() == ErrorCode.NOT_FOUND || error.getCode() == ErrorCode.INVALID_ARGUMENT) {
                return null;
            }
            throw error;
        }
    }

    private FileStatus createDirectoryStatus(String key) {
        return new FileStatus(
                "/" + bucket + "/" + key, 0, true, 0, false, false, false, 0, 0, 0, FileHealth.getDefaultInstance());
    }

    private String getKey(FileStatus entry) {
        return entry.path().substring(bucket.length() + 2);
    }

    private void addObject(XmlDocument xml, String key, FileStatus file) {
        if (listsVersions()) {
            xml.openElement("Version").addElement("VersionId", "null").addElement("IsLatest", true);
        } else {
            xml.openElement("Contents");
        }
        xml.addKey("Key", encodeKey(key))
                .addTime("LastModified", file.modificationTimeMillis())
                .addElement("ETag", formatEntityTag(file))
                .addElement("Size", file.length())
                .addElement("StorageClass", file.isOpen() ? OPEN_STORAGE_CLASS : "STANDARD")
                .closeElement();
    }

    static String formatEntityTag(FileStatus status) {
        return new FileVersion(status.inodeId(), status.writerEpoch(), status.length()).formatEntityTag("");
    }

    /** Some clients remove the quotes of a tag. */
    static String quoteEntityTag(String text) {
        return '"' + CharMatcher.anyOf("\" \t\r\n").trimFrom(text) + '"';
    }

    private boolean listsVersions() {
        return parameters.containsKey("versions");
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
        if (listsVersions()) {
            return getParameter("key-marker");
        }
        String token = getParameter("continuation-token");
        return token.isEmpty()
                ? getParameter(isVersion2() ? "start-after" : "marker")
                : ContinuationTokens.decodeToken(token);
    }

    private void addParameter(XmlDocument xml, String elementName, String parameterName) {
        // S3 omits an empty delimiter, and always has the marker of ListObjects.
        if (!getParameter(parameterName).isEmpty()
                || (parameterName.equals("continuation-token") && parameters.containsKey(parameterName))
                || (parameterName.equals("marker") && !isVersion2() && !listsVersions())) {
            xml.addKey(elementName, encodeKey(getParameter(parameterName)));
        }
    }

    private String encodeKey(String key) {
        return getParameter("encoding-type").equals("url") ? S3Names.encodePath(key) : key;
    }

    private String getParameter(String name) {
        return parameters.getOrDefault(name, "");
    }
}
