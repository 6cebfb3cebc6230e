package io.leasefs.recorder.split;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.NumberedNames;
import io.leasefs.protocol.config.Units;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * The paths of a recording's files.
 *
 * @param pattern a strftime pattern, or a plain path if there is no segment time
 * @param segmentMillis 0 if the recording does not roll over
 * @param phaseMillis the time after each multiple of the segment time at which it does
 */
public record FileNames(String pattern, long segmentMillis, long phaseMillis) {
    /** Ends the name of a file that holds the input which belongs in no playable file. */
    public static final String UNPARSED_SUFFIX = ".unparsed";

    private static final Pattern EXTENSION = Pattern.compile("[^/]\\.(\\p{Alnum}+)$");
    private static final Set<String> MEDIA_EXTENSIONS =
            Set.of("ts m2ts mts m2t mp4 m4v m4a m4s mov ismv cmfv cmfa mkv mka webm".split(" ", -1));
    private static final Pattern CONVERSION = Pattern.compile("%(.?)");
    private static final Map<String, String> FORMATS_BY_CONVERSION = Map.ofEntries(
            Map.entry("Y", "uuuu"),
            Map.entry("y", "uu"),
            Map.entry("m", "MM"),
            Map.entry("b", "MMM"),
            Map.entry("d", "dd"),
            Map.entry("j", "DDD"),
            Map.entry("a", "EEE"),
            Map.entry("H", "HH"),
            Map.entry("M", "mm"),
            Map.entry("S", "ss"),
            Map.entry("F", "uuuu-MM-dd"),
            Map.entry("T", "HH:mm:ss"),
            Map.entry("R", "HH:mm"),
            Map.entry("z", "xx"),
            Map.entry("Z", "'UTC'"),
            Map.entry("%", "'%'"));

    public FileNames(String pattern, long segmentMillis) {
        this(pattern, segmentMillis, 0);
    }

    /** Throws an {@link IllegalArgumentException} if the pattern is invalid, or gives consecutive files the same name. */
    public static FileNames createSeries(String pattern, Duration segmentTime) {
        checkArgument(segmentTime.toSeconds() >= 1, "--segment-time must be at least 1s");
        var names = new FileNames(pattern, segmentTime.toMillis());
        checkArgument(
                LongStream.range(0, 4)
                        .map(index -> index * names.segmentMillis)
                        .noneMatch(period ->
                                names.formatPath(period).equals(names.formatPath(period + names.segmentMillis))),
                "%s gives the same name to files that are %s apart; add %s, %s or %s",
                pattern,
                Units.formatDuration(segmentTime),
                "%H",
                "%M",
                "%S");
        return names;
    }

    public boolean isSeries() {
        return segmentMillis > 0;
    }

    /** Returns whether the extension is that of MPEG-TS, MP4 or Matroska. */
    boolean hasMediaExtension() {
        return findExtension().filter(MEDIA_EXTENSIONS::contains).isPresent();
    }

    /** Returns whether there is another extension, such as {@code .log} or {@code .tar}. */
    boolean hasDataExtension() {
        return findExtension().isPresent() && !hasMediaExtension();
    }

    /** Returns the time of the last roll-over at {@code timeMillis}. */
    public long getPeriod(long timeMillis) {
        return isSeries() ? timeMillis - Math.floorMod(timeMillis - phaseMillis, segmentMillis) : 0;
    }

    /** Returns the path of a period's first recording. */
    public String formatPath(long periodMillis) {
        return isSeries() ? expandPattern(Instant.ofEpochMilli(periodMillis)) : pattern;
    }

    /**
     * The later files of a period have their {@code index} before the extension, so that names sort in order. A name that has no room for
     * that index and {@code suffix} loses characters before its extension.
     */
    public String formatPath(long periodMillis, int index, String suffix) {
        var path = new StringBuilder(formatPath(periodMillis));
        int nameIndex = path.lastIndexOf("/") + 1;
        while (true) {
            String result = NumberedNames.splitPath(path.toString(), suffix).formatName(index);
            if ((Utf8.encodedLength(result) <= FilePath.MAX_PATH_BYTES
                            && Utf8.encodedLength(result.substring(nameIndex)) <= FilePath.MAX_NAME_BYTES)
                    || path.codePointCount(nameIndex, path.length()) == 1) {
                return result;
            }
            int dotIndex = path.lastIndexOf(".");
            int endIndex = dotIndex > path.offsetByCodePoints(nameIndex, 1) ? dotIndex : path.length();
            path.delete(path.offsetByCodePoints(endIndex, -1), endIndex);
        }
    }

    private Optional<String> findExtension() {
        return EXTENSION
                .matcher(pattern)
                .results()
                .findAny()
                .map(match -> match.group(1).toLowerCase(Locale.ROOT));
    }

    private String expandPattern(Instant time) {
        return CONVERSION.matcher(pattern).replaceAll(match -> {
            if (match.group(1).equals("s")) {
                return Long.toString(time.getEpochSecond());
            }
            String format = FORMATS_BY_CONVERSION.get(match.group(1));
            if (format == null) {
                throw new IllegalArgumentException(pattern + " has the unknown conversion " + match.group());
            }
            return Matcher.quoteReplacement(
                    DateTimeFormatter.ofPattern(format, Locale.ENGLISH).format(time.atOffset(ZoneOffset.UTC)));
        });
    }
}
