package io.leasefs.protocol.config;

import com.google.common.collect.ImmutableMap;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats sizes such as {@code 4MiB} and durations such as {@code 10s}. */
public final class Units {
    private static final Pattern QUANTITY = Pattern.compile("([0-9]{1,30}(?:\\.[0-9]{1,30})?) *([A-Za-z]*)");
    private static final ImmutableMap<String, Long> BYTES_PER_UNIT =
            ImmutableMap.of("B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30, "TiB", 1L << 40);
    private static final ImmutableMap<String, Long> MILLIS_PER_UNIT =
            ImmutableMap.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

    /** 100 years. Sums of such durations in nanoseconds do not overflow. */
    private static final long MAX_DURATION_MILLIS = Duration.ofDays(36_500).toMillis();

    private Units() {}

    /**
     * Returns the byte count of {@code text}. A number without a unit is a byte count.
     *
     * @throws IllegalArgumentException if {@code text} is not a size
     */
    public static long parseSize(String text) {
        return parseQuantity(text, "size such as 4MiB", BYTES_PER_UNIT, "B", Long.MAX_VALUE);
    }

    /**
     * Returns the duration of {@code text}, which must have a unit.
     *
     * @throws IllegalArgumentException if {@code text} is not a duration
     */
    public static Duration parseDuration(String text) {
        return Duration.ofMillis(parseQuantity(text, "duration such as 10s", MILLIS_PER_UNIT, "", MAX_DURATION_MILLIS));
    }

    /** Formats {@code byteCount} exactly, so that {@link #parseSize} returns it. */
    public static String formatSize(long byteCount) {
        return formatQuantity(byteCount, BYTES_PER_UNIT);
    }

    /** Formats the whole milliseconds of {@code duration}, so that {@link #parseDuration} returns them. */
    public static String formatDuration(Duration duration) {
        return formatQuantity(duration.toMillis(), MILLIS_PER_UNIT);
    }

    private static long parseQuantity(
            String text, String description, ImmutableMap<String, Long> factors, String defaultUnit, long maxValue) {
        Matcher matcher = QUANTITY.matcher(text.strip());
        Long factor =
                matcher.matches() ? factors.get(matcher.group(2).isEmpty() ? defaultUnit : matcher.group(2)) : null;
        if (factor == null) {
            throw new IllegalArgumentException("\"%s\" is not a %s; the units are %s"
                    .formatted(text, description, String.join(", ", factors.keySet())));
        }
        BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(factor));
        if (value.compareTo(BigDecimal.valueOf(maxValue)) > 0) {
            throw new IllegalArgumentException(
                    "\"%s\" exceeds the maximum of %s".formatted(text, formatQuantity(maxValue, factors)));
        }
        if (value.stripTrailingZeros().scale() > 0) {
            throw new IllegalArgumentException(
                    "\"%s\" is not a multiple of %s".formatted(text, formatQuantity(1, factors)));
        }
        return value.longValue();
    }

    private static String formatQuantity(long value, ImmutableMap<String, Long> factors) {
        String text = "";
        for (Map.Entry<String, Long> unit : factors.entrySet()) {
            if (text.isEmpty() || (value != 0 && value % unit.getValue() == 0)) {
                text = value / unit.getValue() + unit.getKey();
            }
        }
        return text;
    }
}
