package io.leasefs.http;

import org.jspecify.annotations.Nullable;

/**
 * What {@link RequestConditions} compare a request with.
 *
 * @param entityTag a strong, quoted tag, or the empty string if the resource has none
 * @param date null if the resource has none
 */
public record Validators(String entityTag, @Nullable ModificationDate date) {
    public static final Validators NONE = new Validators("", null);

    /** File ids are never reused, and visible bytes never change. */
    public static String formatEntityTag(long fileId, long length) {
        return "\"%x-%x\"".formatted(fileId, length);
    }

    public static Validators forFile(long fileId, long length, ModificationDate date) {
        return new Validators(formatEntityTag(fileId, length), date);
    }

    public Validators withEntityTag(String newEntityTag) {
        return new Validators(newEntityTag, date);
    }
}
