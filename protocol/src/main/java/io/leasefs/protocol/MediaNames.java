package io.leasefs.protocol;

import com.google.common.base.Ascii;
import java.util.Set;

/** Recognizes the names of files that can hold footage although they have no capture times. */
public final class MediaNames {
    private static final Set<String> EXTENSIONS =
            Set.of("ts", "m2ts", "mts", "mp4", "m4v", "m4a", "mov", "mkv", "mka", "webm");

    private MediaNames() {}

    public static boolean hasMediaExtension(String name) {
        int dotIndex = name.lastIndexOf('.');
        return dotIndex >= 0 && EXTENSIONS.contains(Ascii.toLowerCase(name.substring(dotIndex + 1)));
    }
}
