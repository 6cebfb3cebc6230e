package io.leasefs.http;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * What {@link RequestConditions} compare a request with.
 *
 * @param entityTag a strong, quoted tag, or the empty string if the resource has none
 * @param modificationTime null if the resource has none
 * @param isDateWeak whether a later version may get the same date, so that the date can only refuse a request
 */
public record Validators(String entityTag, @Nullable Instant modificationTime, boolean isDateWeak) {
    public static final Validators NONE = new Validators("", null);

    public Validators(String entityTag, @Nullable Instant modificationTime) {
        this(entityTag, modificationTime, false);
    }

    /** File ids are never reused, and visible bytes never change. An open file counts as modified now. */
    public static Validators forFile(long fileId, long length, boolean isOpen, long modificationTimeMillis) {
        return new Validators(
                "\"%x-%x\"".formatted(fileId, length),
                isOpen ? Instant.now().plusSeconds(1) : Instant.ofEpochMilli(modificationTimeMillis));
    }

    /** Returns whether the second of the modification time has ended, so that no later change can share its date. */
    boolean hasStrongDate() {
        return !isDateWeak
                && modificationTime != null
                && modificationTime.isBefore(Instant.now().truncatedTo(ChronoUnit.SECONDS));
    }
}
