package io.leasefs.protocol.config;

import java.util.List;
import java.util.Locale;

/** Formats byte counts for display. */
public final class ByteCounts {
    private static final List<String> UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

    private ByteCounts() {}

    /** Returns {@code byteCount} with one decimal in the largest unit that it reaches, such as {@code 1.5MiB}. */
    public static String formatRounded(long byteCount) {
        int unitIndex = (63 - Long.numberOfLeadingZeros(Math.max(1, byteCount))) / 10;
        return unitIndex == 0
                ? byteCount + "B"
                : String.format(Locale.ROOT, "%.1f%s", byteCount / Math.pow(1024, unitIndex), UNITS.get(unitIndex));
    }
}
