package io.leasefs.http;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the first {@code length} bytes of a file. File ids are never reused, and visible bytes never change, unless a
 * restore or an accepted loss has cut the file. An append after that has another {@code writerEpoch}.
 */
public record FileVersion(long fileId, long writerEpoch, long length) {
    private static final Pattern ENTITY_TAG =
            Pattern.compile("\"([0-7]?[0-9a-f]{1,15})-([0-7]?[0-9a-f]{1,15})-([0-9a-f]{1,15})(?:-live)?\"");

    /** Returns null unless {@code entityTag} has the form of {@link #formatEntityTag}, with no suffix or with "-live". */
    public static @Nullable FileVersion parseEntityTag(String entityTag) {
        Matcher fields = ENTITY_TAG.matcher(entityTag);
        return fields.matches()
                ? new FileVersion(
                        Long.parseLong(fields.group(1), 16),
                        Long.parseLong(fields.group(2), 16),
                        Long.parseLong(fields.group(3), 16))
                : null;
    }

    /** Returns a quoted tag. {@code suffix} is empty for the stored bytes, or names another representation, as "-live" does. */
    public String formatEntityTag(String suffix) {
        return "\"%x-%x-%x%s\"".formatted(fileId, writerEpoch, length, suffix);
    }
}
