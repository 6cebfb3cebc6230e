package io.leasefs.gateway.download;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;

/**
 * Media types by file extension. A browser runs no script in any of these types, so an uploaded file cannot use a
 * reader's credentials.
 */
public final class ContentTypes {
    static final String TRANSPORT_STREAM = "video/mp2t";
    static final String MP4 = "video/mp4";
    static final String UNKNOWN = "application/octet-stream";

    private static final ImmutableMap<String, String> TYPES_BY_EXTENSION = ImmutableMap.<String, String>builder()
            .put("ts", TRANSPORT_STREAM)
            .put("mp4", MP4)
            .put("m4s", MP4)
            .put("m4a", "audio/mp4")
            .put("mkv", "video/x-matroska")
            .put("webm", "video/webm")
            .put("m3u8", "application/vnd.apple.mpegurl")
            .put("jpg", "image/jpeg")
            .put("txt", "text/plain; charset=utf-8")
            .put("log", "text/plain; charset=utf-8")
            .buildOrThrow();

    private ContentTypes() {}

    public static String getContentType(String path) {
        String extension = Ascii.toLowerCase(path.substring(path.lastIndexOf('.') + 1));
        return requireNonNullElse(TYPES_BY_EXTENSION.get(extension), UNKNOWN);
    }
}
