package io.leasefs.http;

import io.leasefs.protocol.Manifests;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * What {@link RequestConditions} compare a request with.
 *
 * @param entityTag a strong, quoted tag, or the empty string if the resource has none
 * @param modificationTime null if the resource has none
 * @param isDateWeak whether a later version may get the same date, so that the date can only refuse a request
 * @param changeTimeSource is asked only about a date after {@code modificationTime}
 */
public record Validators(
        String entityTag, @Nullable Instant modificationTime, boolean isDateWeak, ChangeTimeSource changeTimeSource) {
    public static final Validators NONE = new Validators("", null, false, () -> 0);

    /** A rename keeps the modification time, so a path can have had other content after that time. */
    public interface ChangeTimeSource {
        /** Returns when the path got its current file, or 0 if that is unknown. */
        long getChangeTimeMillis() throws IOException;
    }

    /**
     * The next version of a younger manifest can get the same second, because its edit is in progress or the leader's clock
     * is behind.
     */
    private static final long MIN_DATED_MANIFEST_AGE_MILLIS = 60_000;

    /** File ids are never reused, and visible bytes never change. */
    public static String formatEntityTag(long fileId, long length) {
        return "\"%x-%x\"".formatted(fileId, length);
    }

    /**
     * An open file counts as modified now.
     *
     * <p>A manifest counts as modified at the end of its second. S3 must send the start of that second at once, when a later
     * version can still share it, so that date must never validate a manifest.
     */
    public static Validators forFile(
            String path,
            long fileId,
            long length,
            boolean isOpen,
            long modificationTimeMillis,
            ChangeTimeSource changeTimeSource) {
        String entityTag = formatEntityTag(fileId, length);
        if (isOpen) {
            return new Validators(entityTag, Instant.now().plusSeconds(1), false, changeTimeSource);
        }
        Instant modificationTime = Instant.ofEpochMilli(modificationTimeMillis);
        if (!Manifests.isManifest(path)) {
            return new Validators(entityTag, modificationTime, false, changeTimeSource);
        }
        return new Validators(
                entityTag,
                modificationTime.truncatedTo(ChronoUnit.SECONDS).plusSeconds(1),
                System.currentTimeMillis() - modificationTimeMillis < MIN_DATED_MANIFEST_AGE_MILLIS,
                changeTimeSource);
    }

    public Validators withEntityTag(String newEntityTag) {
        return new Validators(newEntityTag, modificationTime, isDateWeak, changeTimeSource);
    }

    /** Returns whether the second of the modification time has ended, so that no later write can share its date. */
    boolean hasStrongDate() {
        return !isDateWeak
                && modificationTime != null
                && modificationTime.isBefore(Instant.now().truncatedTo(ChronoUnit.SECONDS));
    }
}
