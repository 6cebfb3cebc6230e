package io.leasefs.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import java.net.URLDecoder;
import java.util.Set;

/** The mapping between S3's names and paths: a bucket is a directory in the root, and a key is a path below it. */
public final class S3Names {
    public static final int MAX_PART_NUMBER = 10_000;

    /** The payload hash of a request whose chunks have signatures starts with this. */
    public static final String SIGNED_CHUNKS_PAYLOAD = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD";

    private static final Escaper ESCAPER = new PercentEscaper("-_.~", false);

    private S3Names() {}

    /** Escapes every character except the unreserved ones, as a canonical request does. */
    public static String encodeComponent(String text) {
        return ESCAPER.escape(text);
    }

    /** Like {@link #encodeComponent}, but keeps slashes. */
    public static String encodePath(String path) {
        return encodeComponent(path).replace("%2F", "/");
    }

    /** Decodes percent escapes, and keeps a plus sign. Throws {@link IllegalArgumentException} for a malformed escape. */
    public static String decodeComponent(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    }

    /** Returns whether a request changes something or concerns multipart uploads, and so needs keys that can write. */
    public static boolean isWrite(String method, Set<String> parameterNames) {
        return !(method.equals("GET") || method.equals("HEAD"))
                || parameterNames.contains("uploads")
                || parameterNames.contains("uploadId");
    }

    /** Returns the directory that holds all keys with {@code prefix}, with a trailing slash. */
    public static String getListedDirectory(String bucket, String prefix) {
        return "/" + bucket + "/" + prefix.substring(0, prefix.lastIndexOf('/') + 1);
    }
}
