package io.leasefs.gateway.playback;

import static io.leasefs.gateway.playback.TestFeed.createRange;
import static io.leasefs.gateway.playback.TestFeed.getSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.client.playback.Timeline;
import io.leasefs.gateway.playback.RandomFeed.Times;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.testkit.ExpectedFailure;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares timelines, clips, playlists and range links of random feeds with a model of the stored frames. The system properties {@code
 * footage.firstSeed} and {@code footage.seedCount} select other seeds with rare events.
 */
class FootagePropertyTest extends FootageTestCase {
    private static final int RANGE_COUNT = 5;

    /** A fragment of 0.4 s is dated as a whole, and audio lags in its container. */
    private static final double TOLERANCE_SECONDS = 0.5;

    private static final Map<List<Object>, NumberedStream> STREAMS = new HashMap<>();

    private NumberedStream stream;
    private RandomFeed model;

    /** The seeds above 1,000 have copies of a run that end with it, start before it or have a clock that is ahead. */
    static Stream<Arguments> listSeeds() {
        long firstSeed = Long.getLong("footage.firstSeed", 0);
        return Stream.concat(
                LongStream.concat(LongStream.of(3018, 4256), LongStream.range(0, 30))
                        .mapToObj(seed -> Arguments.of(seed, false)),
                LongStream.concat(
                                LongStream.of(10488, 10496, 13148, 13178, 16278, 16345, 16440, 19324, 19549),
                                LongStream.range(firstSeed, firstSeed + Long.getLong("footage.seedCount", 20)))
                        .mapToObj(seed -> Arguments.of(seed, true)));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void givesEachPictureOfRangeOnceAndNothingElse(long seed, boolean hasRareEvents) throws Exception {
        Format format = List.of(Format.TS, Format.MP4, Format.MKV).get((int) (seed % 3));
        int groupFrameCount = seed % 2 == 0 ? 25 : 100;
        if (!STREAMS.containsKey(List.of(format, groupFrameCount))) {
            STREAMS.put(List.of(format, groupFrameCount), new NumberedStream(format, groupFrameCount, directory));
        }
        stream = STREAMS.get(List.of(format, groupFrameCount));
        var random = new Random(new Random(seed).nextLong());
        model = new RandomFeed(stream, feed, client, random, hasRareEvents);
        model.recordFeed();
        String context = "seed %d, %s with groups of %d, %s".formatted(seed, format, groupFrameCount, model.events);

        checkTimeline(context);
        for (int index = 0; index < RANGE_COUNT; index++) {
            double from = index == 0 ? -5 : random.nextDouble(-1, model.nowSeconds);
            double to = index == 0 ? 200 : from + random.nextDouble(0.2, 12);
            String description = "%s, from %.3f to %.3f".formatted(context, from, to);
            for (boolean isPlaylist : format == Format.MKV ? List.of(false) : List.of(false, true)) {
                String kind = isPlaylist ? ": playlist" : ": clip";
                checkClip(readFootage(feed.footage, createRange(from, to), isPlaylist), from, to, description + kind);
                checkLink(
                        readFootage(limitFootage(from, to), TimeRange.ALL, isPlaylist),
                        from,
                        to,
                        description + kind + " of link");
            }
        }
        client.deletePathPermanently(feed.path, true);
    }

    @Test
    @ExpectedFailure("a successor whose clock is ahead is no copy of its predecessor if a link's limit ends it first")
    void givesEachPictureOnceIfLinkEndsInOverlapOfSkewedClocks() throws Exception {
        givesEachPictureOfRangeOnceAndNothingElse(30436, true);
    }

    @Test
    @ExpectedFailure("a loss that starts right after a key frame, and that the frame numbers hide, counts as a pause")
    void omitsPicturesAfterHiddenLossThatFollowsKeyFrame() throws Exception {
        givesEachPictureOfRangeOnceAndNothingElse(33486, true);
    }

    private void checkTimeline(String context) throws IOException {
        List<Timeline.Span> spans = feed.footage.getTimeline(TimeRange.ALL).spans();
        model.pictures.forEach((number, times) -> assertThat(spans)
                .as("%s: the timeline has frame %d", context, number)
                .anyMatch(span -> overlapsRange(times, getSeconds(span.start()), getSeconds(span.end()))));
        for (Timeline.Span span : spans) {
            for (double seconds = getSeconds(span.start()); seconds < getSeconds(span.end()); seconds += 0.25) {
                double time = seconds;
                assertThat(model.pictures.values().stream().anyMatch(times -> overlapsRange(times, time, time)))
                        .as("%s: second %.2f of %s has a picture", context, time, spans)
                        .isTrue();
            }
        }
    }

    /** A clip extends outward to key frames. */
    private void checkClip(byte[] bytes, double from, double to, String context) {
        Set<Integer> numbers = checkOrder(bytes, context);
        model.pictures.forEach((number, times) -> {
            Times group = model.pictures.get(getKeyNumber(number));
            Map.Entry<Integer, Times> next = model.pictures.ceilingEntry(getKeyNumber(number) + stream.groupFrameCount);
            if (isInsideRange(times, from, to)) {
                assertThat(numbers.contains(number))
                        .as("%s has frame %d", context, number)
                        .isTrue();
            } else if (group.min() - TOLERANCE_SECONDS > to
                    || (next != null && next.getValue().max() + TOLERANCE_SECONDS < from)) {
                assertThat(numbers.contains(number))
                        .as("%s has frame %d", context, number)
                        .isFalse();
            }
        });
    }

    /** A link shrinks to whole groups of pictures. */
    private void checkLink(byte[] bytes, double from, double to, String context) {
        Set<Integer> numbers = checkOrder(bytes, context);
        for (int number : numbers) {
            assertThat(overlapsRange(model.videoTimes.get(number), from, to))
                    .as("%s may have frame %d", context, number)
                    .isTrue();
        }
        for (int number : stream.listAudioNumbers(bytes)) {
            assertThat(overlapsRange(model.audioTimes.get(number), from, to))
                    .as("%s may have audio %d", context, number)
                    .isTrue();
        }
        for (int number : model.pictures.keySet()) {
            int keyNumber = getKeyNumber(number);
            Map.Entry<Integer, Times> next = model.pictures.ceilingEntry(keyNumber + stream.groupFrameCount);
            if (next != null && isInsideRange(model.pictures.get(keyNumber).join(next.getValue()), from, to)) {
                assertThat(numbers.contains(number))
                        .as("%s has frame %d", context, number)
                        .isTrue();
            }
        }
    }

    /** Each frame follows the one that it refers to, and no frame of either track occurs twice. */
    private Set<Integer> checkOrder(byte[] bytes, String context) {
        List<Integer> numbers = stream.listVideoNumbers(bytes);
        for (int index = 0; index < numbers.size(); index++) {
            int number = numbers.get(index);
            int previous = index == 0 ? -2 : numbers.get(index - 1);
            assertThat(number == getKeyNumber(number) ? previous < number : previous == number - 1)
                    .as("%s: frame %d may follow frame %d", context, number, previous)
                    .isTrue();
        }
        assertThat(stream.listAudioNumbers(bytes))
                .as("%s: audio", context)
                .isSorted()
                .doesNotHaveDuplicates();
        return Set.copyOf(numbers);
    }

    private int getKeyNumber(int number) {
        return number - number % stream.groupFrameCount;
    }

    private static boolean overlapsRange(Times times, double from, double to) {
        return times.max() + TOLERANCE_SECONDS >= from && times.min() - TOLERANCE_SECONDS <= to;
    }

    private static boolean isInsideRange(Times times, double from, double to) {
        return times.min() - TOLERANCE_SECONDS >= from && times.max() + TOLERANCE_SECONDS <= to;
    }

    private static byte[] readFootage(Footage footage, TimeRange range, boolean isPlaylist) throws IOException {
        try {
            return isPlaylist ? readPlaylist(footage, range) : readClip(footage, range);
        } catch (NotFoundException _) {
            return new byte[0];
        }
    }
}
