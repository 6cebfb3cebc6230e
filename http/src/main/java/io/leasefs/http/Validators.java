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

    public static Validators forFile(FileVersion version, ModificationDate date) {
        return new Validators(version.formatEntityTag(""), date);
    }

    public Validators withEntityTag(String newEntityTag) {
        return new Validators(newEntityTag, date);
    }
}
