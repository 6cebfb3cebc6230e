package io.leasefs.gateway.playback;

import static io.leasefs.gateway.playback.TestFeed.getSeconds;
import static io.leasefs.gateway.playback.TestFeed.getTime;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.gateway.EmbeddedGateways;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.gateway.playback.TestFeed.Source;
import io.leasefs.gateway.playback.TestFeed.Upload;
import io.leasefs.http.PauseDetector;
import io.leasefs.http.ServerClocks;
import io.leasefs.testkit.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reloads playlists at a gateway whose wall clock the test sets. */
@Timeout(600)
class LivePlaylistTest {
    private static final Pattern SEGMENT =
            Pattern.compile("DATE-TIME:(.*)\n#EXTINF:.*\n#EXT-X-BYTERANGE:([0-9]+)@([0-9]+)\n(.*)\n");

    private record Entry(double startSeconds, String target, long offset, long byteCount) {}

    private static EmbeddedGateways gateway;
    private static volatile double nowSeconds;

    @TempDir
    Path directory;

    private TestFeed feed;

    @BeforeAll
    static void startCluster() throws Exception {
        gateway = new EmbeddedGateways(false);
        restartGateway();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        gateway.close();
    }

    @BeforeEach
    void createFeed() throws IOException {
        feed = new TestFeed(gateway.client, directory);
        nowSeconds = 10;
    }

    @ParameterizedTest
    @ValueSource(ints = {55, 70})
    void deliversEachFrameOnceAtTakeoverWithinGroup(int primaryFrameCount) throws Exception {
        Source source = feed.encodeSource(Format.TS, 6, "");
        Upload primary = feed.startUpload(source);
        primary.writeFrames(0, primaryFrameCount, 0);
        primary.writer.closeAtEnd();
        NavigableMap<Long, Entry> entries = loadEntries("");
        feed.recordFile(feed.remuxSource(source, 1), 1);
        loadEntries("").forEach(entries::putIfAbsent);
        nowSeconds = 30;
        loadEntries("").forEach(entries::putIfAbsent);

        // The packet counters of two files do not continue, so each is decoded by itself.
        var bytesByTarget = new LinkedHashMap<String, ByteArrayOutputStream>();
        for (Entry entry : entries.values()) {
            ByteArrayOutputStream bytes = bytesByTarget.computeIfAbsent(entry.target, _ -> new ByteArrayOutputStream());
            bytes.write(gateway.sendRequest(gateway.createRequest(gateway.address, entry.target)
                            .setHeader("Authorization", "Bearer " + gateway.token)
                            .header("Range", "bytes=%d-%d".formatted(entry.offset, entry.offset + entry.byteCount - 1)))
                    .body());
        }
        var frames = new ArrayList<String>();
        for (ByteArrayOutputStream bytes : bytesByTarget.values()) {
            frames.addAll(feed.decodeFrames(bytes.toByteArray()));
        }
        assertThat(frames).isEqualTo(source.frames());
    }

    @Test
    void dropsSegmentsOfDeletedFileWithoutRenumbering() throws Exception {
        Source source = feed.encodeSource(Format.TS, 3, "");
        String firstPath = recordFile(source, 0);
        feed.startUpload(source).writeSeconds(0, 3, 100);
        nowSeconds = 200;
        NavigableMap<Long, Entry> entries = loadEntries("");
        gateway.client.deletePath(firstPath, false);

        assertThat(loadEntries("")).hasSize(2).isEqualTo(entries.tailMap(3L));
    }

    @Test
    void dropsSegmentsOfReplacedFile() throws Exception {
        Source source = feed.encodeSource(Format.TS, 3, "");
        nowSeconds = 200;
        String path = recordFile(source, 0);
        assertThat(loadEntries("")).hasSize(3);
        gateway.client.deletePath(path, false);
        feed.new Upload(source, path, gateway.client.createFile(path)).writeSeconds(0, 3, 100);

        NavigableMap<Long, Entry> entries = loadEntries("");
        assertThat(entries).containsOnlyKeys(3L, 4L);
        assertThat(entries.values()).extracting(Entry::startSeconds).containsExactly(100.0, 101.0);
    }

    @Test
    void continuesAfterRecorderClockStepsBack() throws Exception {
        Upload upload = feed.startUpload(feed.encodeSource(Format.TS, 9, ""));
        upload.writeSeconds(0, 3, 0);
        NavigableMap<Long, Entry> entries = loadEntries("");
        upload.writeSeconds(3, 6, -60);
        loadEntries("").forEach(entries::putIfAbsent);
        upload.writeSeconds(6, 9, -57);
        loadEntries("").forEach(entries::putIfAbsent);

        assertThat(entries.values())
                .extracting(Entry::startSeconds)
                .containsExactly(0.0, 1.0, 2.0, -60.0, -59.0, -58.0, -57.0, -56.0);
    }

    @Test
    void endsOnlyAfterFlushThatCoversItsEnd() throws Exception {
        Upload upload = feed.startUpload(feed.encodeSource(Format.TS, 6, ""));
        upload.writeSeconds(0, 3, 0);
        nowSeconds = 5;
        var request = new FutureTask<>(() -> loadText("&to=" + getTime(4.5)));
        Thread.ofPlatform().start(request);
        assertThatThrownBy(() -> request.get(2, SECONDS)).isInstanceOf(TimeoutException.class);
        upload.writeSeconds(3, 6, 3);

        assertThat(request.get(120, SECONDS)).contains("12:00:04.000Z").endsWith("#EXT-X-ENDLIST\n");
    }

    @Test
    void numbersSegmentsEquallyAtGatewayThatStartsHoursLater() throws Exception {
        assertEqualNumbersAfterRestart(2 * 3600);
    }

    @Test
    void numbersSegmentsEquallyAtGatewayThatStartsDaysLater() throws Exception {
        assertEqualNumbersAfterRestart(50 * 3600);
    }

    @Test
    void numbersSegmentsEquallyAfterLateFootage() throws Exception {
        Source source = feed.encodeSource(Format.TS, 3, "");
        nowSeconds = 200;
        feed.recordFile(source, 0);
        feed.startUpload(source).writeSeconds(0, 3, 100);
        loadText("");
        feed.recordFile(source, 50);

        assertSameLastEntryAfterRestart("");
    }

    @Test
    void numbersSegmentsEquallyAfterDeletion() throws Exception {
        Source source = feed.encodeSource(Format.TS, 3, "");
        nowSeconds = 200;
        String firstPath = recordFile(source, 0);
        feed.startUpload(source).writeSeconds(0, 3, 100);
        loadText("");
        gateway.client.deletePath(firstPath, false);

        assertSameLastEntryAfterRestart("");
    }

    @Test
    @ExpectedFailure("the target duration of a live playlist follows its longest group of pictures")
    void keepsTargetDurationWhenGroupsGrow() throws Exception {
        nowSeconds = 200;
        feed.recordFile(feed.encodeSource(Format.TS, 2, ""), 0);
        long targetSeconds = parseTag(loadText(""), "TARGETDURATION");
        feed.recordFile(feed.encodeSource(Format.TS, 4, " -g 100"), 2);

        assertThat(parseTag(loadText(""), "TARGETDURATION")).isEqualTo(targetSeconds);
    }

    @Test
    void omitsLateFootageAfterClockStep() throws Exception {
        Source source = feed.encodeSource(Format.TS, 9, "");
        nowSeconds = 200;
        Upload upload = feed.startUpload(source);
        upload.writeSeconds(0, 3, 100);
        loadText("");
        recordFile(feed.encodeSource(Format.TS, 1, " -vf vflip"), 90);
        upload.writeSeconds(3, 6, 40);
        loadText("");
        upload.writeSeconds(6, 9, 43);

        assertThat(loadEntries("").values())
                .extracting(Entry::startSeconds)
                .containsExactly(100.0, 101.0, 102.0, 40.0, 41.0, 42.0, 43.0, 44.0);
    }

    @Test
    void keepsNumbersIfGatewayThatMissedReloadBothDropsAndAppends() throws Exception {
        Source source = feed.encodeSource(Format.TS, 3, "");
        nowSeconds = 200;
        String firstPath = recordFile(source, 0);
        loadText("");
        var secondRequest = gateway.createRequest(
                        gateway.secondAddress, "/files" + feed.path + "?playlist&from=" + getTime(0))
                .setHeader("Authorization", "Bearer " + gateway.token);
        assertThat(gateway.sendRequest(secondRequest).statusCode()).isEqualTo(200);
        feed.startUpload(source).writeSeconds(0, 3, 100);
        NavigableMap<Long, Entry> entries = loadEntries("");
        recordFile(source, 50);
        gateway.client.deletePath(firstPath, false);

        String secondText = new String(gateway.sendRequest(secondRequest).body(), UTF_8);

        assertThat(loadEntries("")).isEqualTo(entries.tailMap(3L));
        assertThat(secondText).isEqualTo(loadText(""));
    }

    @Test
    void keepsTargetDurationAfterLongGroupHasLeftWindow() throws Exception {
        nowSeconds = 200;
        feed.recordFile(feed.encodeSource(Format.TS, 8, " -g 100"), 0);
        assertThat(parseTag(loadText("&window=5s"), "TARGETDURATION")).isEqualTo(4);
        feed.recordFile(feed.encodeSource(Format.TS, 10, ""), 8);

        assertThat(parseTag(loadText("&window=5s"), "TARGETDURATION")).isEqualTo(4);
        restartGateway();
        assertThat(parseTag(loadText("&window=5s"), "TARGETDURATION")).isEqualTo(4);
    }

    @Test
    void continuesPlaylistThatIsLongerThanItsSharedPart() throws Exception {
        Source source = feed.encodeSource(Format.TS, 1, " -an -g 1 -s 32x32");
        nowSeconds = 3000;
        Upload upload = feed.startUpload(source);
        for (int index = 0; index < SharedPlaylist.MAX_SEGMENT_COUNT + 100; index++) {
            upload.writeFrames(index % 25, index % 25 + 1, 0.5 * index);
        }
        upload.waitForFlush();
        feed.recordFile(source, 2500);
        loadText("");
        feed.recordFile(source, 2400);
        String expectedText = loadText("");

        restartGateway();

        assertThat(loadText("")).isEqualTo(expectedText).contains("#EXT-X-MEDIA-SEQUENCE:0\n");
    }

    /** Group {@code n} of the source must keep the number {@code n} through roll-overs, clock steps, deletions, late footage and changes of the gateway. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 29, 56})
    void numbersEachGroupOnceThroughRandomEvents(long seed) throws Exception {
        var random = new SplittableRandom(seed);
        Source source = feed.encodeSource(Format.TS, 24, " -s 64x48");
        nowSeconds = 1000;
        var expectedStarts = new ArrayList<Double>();
        var closedPaths = new ArrayDeque<String>();
        var startsBySequence = new TreeMap<Long, Double>();
        var unlistedPaths = new ArrayList<String>();
        Upload upload = feed.startUpload(source);
        var gatewayRandom = new SplittableRandom(-seed);
        Source lateSource = feed.encodeSource(Format.TS, 1, " -s 64x48 -vf vflip");
        boolean hasClockStep = false;
        double gapSeconds = 0;
        double seconds = 0;
        int fileSecond = 0;
        for (int step = 0; step < 12; step++) {
            int event = step == 0 ? -1 : random.nextInt(4);
            if (event == 0) {
                upload.writer.closeAtEnd();
                closedPaths.add(upload.filePath);
                upload = feed.startUpload(source);
                fileSecond = 0;
                gapSeconds = hasClockStep ? 0 : seconds + 2;
                seconds += 5;
            } else if (event == 1) {
                hasClockStep = true;
                gapSeconds = 0;
                seconds -= 60;
            } else if (event == 2 && !closedPaths.isEmpty()) {
                unlistedPaths.add(closedPaths.remove());
                gateway.client.deletePath(unlistedPaths.getLast(), false);
            }
            if (event == 3 && gapSeconds > 0) {
                unlistedPaths.add(recordFile(lateSource, gapSeconds));
                gapSeconds = 0;
            }
            if (step > 0 && gatewayRandom.nextBoolean()) {
                restartGateway();
            }
            upload.writeSeconds(fileSecond, fileSecond + 2, seconds);
            expectedStarts.addAll(List.of(seconds, seconds + 1));
            seconds += 2;
            fileSecond += 2;
            loadEntries("").forEach((sequence, entry) -> {
                assertThat(unlistedPaths).noneMatch(URI.create(entry.target).getPath()::endsWith);
                assertThat(entry.startSeconds).isEqualTo(expectedStarts.get(sequence.intValue()));
                startsBySequence.put(sequence, entry.startSeconds);
            });
        }
        assertThat(startsBySequence).hasSize(23);
    }

    private void assertEqualNumbersAfterRestart(double ageSeconds) throws Exception {
        Source source = feed.encodeSource(Format.TS, 8, "");
        feed.recordFile(source, 0);
        loadText("&window=10s");
        feed.startUpload(source).writeSeconds(0, 8, ageSeconds);
        nowSeconds = ageSeconds + 8;
        assertSameLastEntryAfterRestart("&window=10s");
    }

    private void assertSameLastEntryAfterRestart(String query) throws Exception {
        var expectedEntry = loadEntries(query).lastEntry();
        restartGateway();
        assertThat(loadEntries(query).lastEntry()).isEqualTo(expectedEntry);
    }

    private static void restartGateway() throws IOException {
        var _ = gateway.overrideSettings("", new ServerClocks(PauseDetector.PROCESS, () -> getTime(nowSeconds)));
    }

    private String recordFile(Source source, double startSeconds) throws IOException {
        Upload upload = feed.startUpload(source);
        upload.writeSeconds(0, source.frames().size() / 25, startSeconds);
        upload.writer.closeAtEnd();
        return upload.filePath;
    }

    private String loadText(String query) throws Exception {
        return new String(
                gateway.getPath(feed.path + "?playlist&from=" + getTime(0) + query)
                        .body(),
                UTF_8);
    }

    /** Returns the segments by their media sequence numbers. */
    private NavigableMap<Long, Entry> loadEntries(String query) throws Exception {
        String text = loadText(query);
        var entries = new TreeMap<Long, Entry>();
        long firstSequence = parseTag(text, "MEDIA-SEQUENCE");
        for (Matcher segment = SEGMENT.matcher(text); segment.find(); ) {
            entries.put(
                    firstSequence + entries.size(),
                    new Entry(
                            getSeconds(Instant.parse(segment.group(1))),
                            URI.create("/files" + feed.path)
                                    .resolve(segment.group(4))
                                    .toString(),
                            Long.parseLong(segment.group(3)),
                            Long.parseLong(segment.group(2))));
        }
        return entries;
    }

    private static long parseTag(String playlist, String name) {
        return Pattern.compile("#EXT-X-" + name + ":([0-9]+)")
                .matcher(playlist)
                .results()
                .map(match -> Long.parseLong(match.group(1)))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("no " + name + " in " + playlist));
    }
}
