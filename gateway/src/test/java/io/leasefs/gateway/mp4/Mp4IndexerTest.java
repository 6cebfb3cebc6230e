package io.leasefs.gateway.mp4;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.gateway.mp4.Mp4Index.Fragment;
import io.leasefs.gateway.mp4.Mp4Index.Samples;
import io.leasefs.media.mp4.Mp4Movie;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Mp4IndexerTest {
    private static final byte[] HEADER = createBox(
            "moov",
            createBox(
                    "trak",
                    createBox("tkhd", encodeInts(0, 0, 0, 1)),
                    createBox(
                            "mdia",
                            createBox("mdhd", encodeInts(0, 0, 0, 1000)),
                            createBox("hdlr", encodeInts(0, 0), "vide".getBytes(ISO_8859_1)))),
            createBox("mvex", createBox("trex", encodeInts(0, 1, 1, 40, 0, 0))));

    @Test
    void ignoresFragmentsInsideMediaData() throws IOException {
        byte[] decoys = Bytes.concat(IntStream.range(0, 3000)
                .mapToObj(_ -> createFragment(999, new byte[16]))
                .toArray(byte[][]::new));
        byte[] file = createFile(40, decoys);
        int fragmentBytes = createFragment(0, decoys).length;

        Mp4Index index = findIndex(new Mp4Indexer(), file, file.length).orElseThrow();

        assertThat(index.getFragments()).hasSize(40);
        assertThat(index.findOffset(30.5)).isEqualTo(HEADER.length + 30L * fragmentBytes);
    }

    @Test
    void indexOfPrefixDoesNotDependOnCache() throws IOException {
        byte[] file = createFile(5, new byte[20]);
        var sharedIndexer = new Mp4Indexer();
        var random = new Random(1);
        for (int round = 0; round < 1000; round++) {
            int length = random.nextInt(file.length + 1);
            Optional<Mp4Index> index = findIndex(new Mp4Indexer(), file, length);
            assertThat(findIndex(sharedIndexer, file, length).map(Mp4Index::encodeSegmentIndex))
                    .isEqualTo(index.map(Mp4Index::encodeSegmentIndex));
            assertThat(index.map(value -> value.getFragments().size()))
                    .isEqualTo(
                            length < HEADER.length
                                    ? Optional.empty()
                                    : Optional.of((length - HEADER.length) / createFragment(0, new byte[20]).length));
        }
    }

    @Test
    void continuesInSecondBoxBeyondReferenceLimit() throws IOException {
        byte[] file = createFile(70_000, new byte[8]);
        ByteBuffer sidx =
                findIndex(new Mp4Indexer(), file, file.length).orElseThrow().encodeSegmentIndex();

        ByteBuffer secondBox = sidx.position(sidx.getInt(0)).slice();
        assertThat(sidx.getLong(28)).as("first_offset").isEqualTo(secondBox.limit());
        assertThat(secondBox.getLong(20)).as("earliest_presentation_time").isEqualTo(65_535_000);
        assertThat(secondBox.getLong(28)).as("first_offset").isEqualTo(65_535L * createFragment(0, new byte[8]).length);
        assertThat(secondBox.getInt(36)).as("reference_count").isEqualTo(70_000 - 65_535);
    }

    @ParameterizedTest
    @CsvSource({"3000000000, 1000", "1000, 5000000000"})
    void continuesInSecondBoxAfterGapBeyondFieldSize(long gapBytes, long gapTime) throws IOException {
        byte[] file = createFile(1, new byte[8]);
        Mp4Movie movie =
                findIndex(new Mp4Indexer(), file, file.length).orElseThrow().getMovie();
        var fragments = ImmutableList.of(
                new Fragment(100, List.of(new Samples(1, 0, 0, 1000, true, 0))),
                new Fragment(
                        gapBytes + 100, List.of(new Samples(1, gapBytes, gapTime, gapTime + 1000, true, gapTime))));

        ByteBuffer sidx = new Mp4Index(movie, 0, ByteString.EMPTY, fragments).encodeSegmentIndex();

        assertThat(sidx.getInt(36)).as("reference_count").isEqualTo(1);
        ByteBuffer secondBox = sidx.position(sidx.getInt(0)).slice();
        assertThat(secondBox.getLong(20)).as("earliest_presentation_time").isEqualTo(gapTime);
        assertThat(secondBox.getLong(28)).as("first_offset").isEqualTo(gapBytes);
        assertThat(secondBox.getInt(0)).as("size").isEqualTo(secondBox.limit());
    }

    @Test
    void damagedFileGetsIndexWithinItsLengthOrNone() throws IOException {
        byte[] file = createFile(3, new byte[20]);
        for (int offset = 0; offset < file.length; offset++) {
            for (int value : new int[] {0, 1, 0x7F, 0xFF}) {
                byte[] damaged = Arrays.copyOf(file, file.length);
                damaged[offset] = (byte) value;
                findIndex(new Mp4Indexer(), damaged, damaged.length).ifPresent(index -> {
                    assertThat(index.findOffset(1)).isBetween(index.getHeaderLength(), index.getEndOffset());
                    assertThatCode(() -> Mp4Start.findStart(
                                    index,
                                    1.5,
                                    (start, target) -> target.put(damaged, (int) start, target.remaining())))
                            .doesNotThrowAnyException();
                    assertThat(index.getEndOffset() + index.encodeSegmentIndex().limit())
                            .isLessThanOrEqualTo(file.length + 76);
                });
            }
        }
    }

    @Test
    void fileWithSecondStreamHasNoIndex() throws IOException {
        byte[] stream = createFile(3, new byte[20]);
        byte[] file = Bytes.concat(stream, stream);
        var indexer = new Mp4Indexer();

        assertThat(findIndex(indexer, file, stream.length)).isPresent();
        assertThat(findIndex(indexer, file, file.length)).isEmpty();
        assertThat(findIndex(indexer, file, stream.length)).isPresent();
    }

    @Test
    void concurrentRequestsShareOneScan() throws Exception {
        byte[] file = createFile(5, new byte[20]);
        var indexer = new Mp4Indexer();
        var headerReadCount = new AtomicInteger();
        var readPermission = new CompletableFuture<Boolean>();
        Callable<Optional<Mp4Index>> request = () -> indexer.findIndex(1, file.length, (offset, target) -> {
            if (offset == 0) {
                headerReadCount.incrementAndGet();
            }
            readPermission.join();
            target.put(file, (int) offset, target.remaining());
        });
        var results = Stream.generate(() -> new FutureTask<>(request)).limit(20).toList();
        List<Thread> threads = results.stream().map(Thread::startVirtualThread).toList();
        waitUntil(
                "every request waits",
                () -> threads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING));
        int concurrentScanCount = headerReadCount.get();
        readPermission.complete(true);

        assertThat(concurrentScanCount).isLessThanOrEqualTo(1);
        for (FutureTask<Optional<Mp4Index>> result : results) {
            assertThat(result.get().orElseThrow().getFragments()).hasSize(5);
        }
    }

    private static Optional<Mp4Index> findIndex(Mp4Indexer indexer, byte[] file, int length) throws IOException {
        return indexer.findIndex(1, length, (offset, target) -> {
            if (target.hasRemaining()) {
                target.put(ByteBuffer.wrap(file, 0, length).slice((int) offset, target.remaining()));
            }
        });
    }

    private static byte[] createFile(int seconds, byte[] mediaData) {
        return Bytes.concat(
                HEADER,
                Bytes.concat(IntStream.range(0, seconds)
                        .mapToObj(second -> createFragment(second, mediaData))
                        .toArray(byte[][]::new)));
    }

    private static byte[] createFragment(int second, byte[] mediaData) {
        byte[] traf = createBox(
                "traf",
                createBox("tfhd", encodeInts(0x20000, 1)),
                createBox("tfdt", encodeInts(0, 1000 * second)),
                createBox("trun", encodeInts(0, 25)));
        return Bytes.concat(
                createBox("moof", createBox("mfhd", encodeInts(0, second)), traf), createBox("mdat", mediaData));
    }

    private static byte[] createBox(String type, byte[]... children) {
        byte[] payload = Bytes.concat(children);
        return Bytes.concat(encodeInts(8 + payload.length), type.getBytes(ISO_8859_1), payload);
    }

    private static byte[] encodeInts(int... values) {
        ByteBuffer bytes = ByteBuffer.allocate(4 * values.length);
        bytes.asIntBuffer().put(values);
        return bytes.array();
    }
}
