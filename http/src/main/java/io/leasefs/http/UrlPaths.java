package io.leasefs.http;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;

/** Encodes file paths for URLs. */
public final class UrlPaths {
    private static final Escaper PATH_ESCAPER = new PercentEscaper("-._~/", false);

    private UrlPaths() {}

    /** Percent-encodes all but unreserved characters and slashes, so that the result is also safe in HTML and headers. */
    public static String encodePath(String path) {
        return PATH_ESCAPER.escape(path);
    }
}
