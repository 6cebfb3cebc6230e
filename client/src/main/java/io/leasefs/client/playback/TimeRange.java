package io.leasefs.client.playback;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import io.leasefs.protocol.config.Units;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The times from {@code start} up to {@code end}. */
public record TimeRange(Instant start, Instant end) {
    public static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59Z");

    /** A start of 1970 or an end of {@link #MAX_TIME} means that the range has no such limit. */
    public static final TimeRange ALL = new TimeRange(Instant.EPOCH, MAX_TIME);

    private static final DateTimeFormatter FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    public TimeRange {
        checkArgument(
                !start.isBefore(Instant.EPOCH) && !end.isAfter(MAX_TIME),
                "times must lie between the years 1970 and 9999");
        checkArgument(!end.isBefore(start), "the end %s is before the start %s", end, start);
    }

    /**
     * Parses two times, each in RFC 3339 or as an offset from {@code now} such as {@code -30s}. Null means no limit.
     *
     * @throws IllegalArgumentException with a message for the user
     */
    public static TimeRange parseRange(@Nullable String from, @Nullable String to, Instant now) {
        return new TimeRange(
                from == null ? Instant.EPOCH : parseTime(from, now), to == null ? MAX_TIME : parseTime(to, now));
    }

    /** Formats in RFC 3339, in UTC and with milliseconds. */
    public static String formatTime(Instant time) {
        return FORMAT.format(time);
    }

    /** Returns whether {@code text} is an offset from now. */
    public static boolean isRelativeTime(String text) {
        return text.equals("now") || text.startsWith("-") || text.startsWith("+") || text.startsWith(" ");
    }

    public static TimeRange fromMillis(long startMillis, long endMillis) {
        long maxMillis = MAX_TIME.toEpochMilli();
        return new TimeRange(
                Instant.ofEpochMilli(Math.min(startMillis, maxMillis)),
                Instant.ofEpochMilli(Math.min(endMillis, maxMillis)));
    }

    public boolean hasStart() {
        return !start.equals(Instant.EPOCH);
    }

    public boolean hasEnd() {
        return !end.equals(MAX_TIME);
    }

    public Duration getDuration() {
        return Duration.between(start, end);
    }

    /** Returns the part within {@code limit}, or an empty range at its nearest end. */
    public TimeRange clampTo(TimeRange limit) {
        return new TimeRange(limit.clampTime(start), limit.clampTime(end));
    }

    /** Formats as an interval of ISO 8601. */
    @Override
    public String toString() {
        return formatTime(start) + "/" + formatTime(end);
    }

    private Instant clampTime(Instant time) {
        return Comparators.max(start, Comparators.min(end, time));
    }

    /** A plus sign that a URL does not encode arrives as a space. */
    private static Instant parseTime(String text, Instant now) {
        try {
            if (isRelativeTime(text)) {
                Duration offset = text.equals("now") ? Duration.ZERO : Units.parseDuration(text.substring(1));
                return text.startsWith("-") ? Comparators.max(Instant.EPOCH, now.minus(offset)) : now.plus(offset);
            }
            return OffsetDateTime.parse(text.replaceFirst("(?<=^.{10}) ", "T").replace(' ', '+'))
                    .toInstant();
        } catch (DateTimeParseException | IllegalArgumentException error) {
            throw new IllegalArgumentException(
                    "\"%s\" is not a time such as 2027-01-10T14:03:10Z or 2027-01-10T15:03:10+01:00, nor an offset such as -30s"
                            .formatted(text),
                    error);
        }
    }
}
