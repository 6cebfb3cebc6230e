package io.leasefs.recorder;

import static io.leasefs.testkit.Clips.H264_AND_AAC;
import static io.leasefs.testkit.Clips.MATROSKA;
import static io.leasefs.testkit.Clips.MPEG_TS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.recorder.RecorderSettings.Role;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.recorder.wire.OpenFileRecord;
import io.leasefs.recorder.wire.SpoolIndex;
import io.leasefs.testkit.Clips;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Records random mixtures of whole, cut and damaged streams, text and binary data, through crashes, stops, drains, outages and
 * changes of the pipe. {@code -Dleasefs.recorder.seeds=N} runs more seeds.
 */
class RecorderPropertyTest extends SimulatedRecorder {
    private static final List<ByteString> CLIPS = new ArrayList<>();
    private static final String CLUSTER_ID = "\037C\266u";
    private static final int MAX_CLUSTER_SIZE_BYTES = 8;

    private static ByteString lastClip;
    private static List<String> lastFrames;

    /** The input offset that corresponds to the start of each file, as the stored indexes have named it. */
    private final Map<Long, Long> baseOffsetsByFileId = new HashMap<>();

    private ByteString earlierPipesBytes = ByteString.EMPTY;

    /** The input offset of the spool's offset 0, which changes when the spool is deleted. */
    private long spoolOrigin;

    private SplittableRandom random;

    @BeforeAll
    static void encodeClips() throws Exception {
        String smallVideo = H264_AND_AAC + " -s 160x120 -g 10";
        String mp4 = " -f mp4 -movflags frag_keyframe+empty_moov+default_base_moof+skip_trailer";
        for (String format : List.of(
                MPEG_TS,
                " -mpegts_m2ts_mode 1" + MPEG_TS,
                " -mpegts_start_pid 300" + MPEG_TS,
                " -x264-params open-gop=1" + MPEG_TS,
                mp4,
                mp4 + " -frag_duration 100000",
                MATROSKA,
                MATROSKA + " -live 1 -cluster_time_limit 100",
                " -f flv")) {
            CLIPS.add(ByteString.copyFrom(Clips.encodeClip(2, smallVideo + format)));
        }
        lastClip = ByteString.copyFrom(Clips.encodeClip(2, H264_AND_AAC + " -s 96x64" + mp4));
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("leasefs.recorder.seeds", 150));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void storesEveryByteAndResumesAtNextHeader(long seed) throws Exception {
        random = new SplittableRandom(seed);
        startCluster(seed);
        host.names = random.nextInt(4) == 0
                ? new FileNames("/camera", 0)
                : FileNames.createSeries(random.nextBoolean() ? "/%M%S.ts" : "/%M%S", Duration.ofSeconds(2));
        host.spoolBytes = random.nextBoolean() ? 256 << 10 : 16 << 20;
        host.mayFlushBetweenKeyFrames = random.nextBoolean();
        host.storage.changeHook = _ -> recordOpenFile();
        restartRecorder();
        for (int count = random.nextInt(2, 8); count > 0; count--) {
            writeWithFaults(generatePiece(), true);
        }
        writeWithFaults(lastClip, false);
        endOutage();
        cluster.waitUntil(() -> host.pipe.isEmpty() || host.hasExited());
        if (host.hasExited()) {
            restartAtSpoolOrigin();
        }
        host.pipe.closePipe();
        while (!host.storage.listFiles().isEmpty() || !host.pipe.isEmpty()) {
            host.waitForExit();
            restartAtSpoolOrigin();
            host.waitForExit();
        }

        checkEveryByteIsStored(earlierPipesBytes.concat(host.pipe.getConsumedBytes()));
        checkRecordings();
    }

    private ByteString generatePiece() {
        ByteString clip = CLIPS.get(random.nextInt(CLIPS.size()));
        int index = random.nextInt(random.nextInt(4) == 0 ? 1500 : clip.size());
        int laterIndex = Math.min(clip.size(), index + random.nextInt(1, 5000));
        return switch (random.nextInt(7)) {
            case 0 -> clip;
            case 1 -> clip.substring(0, index);
            case 2 -> clip.substring(index);
            case 3 -> clip.substring(0, index).concat(clip.substring(laterIndex));
            case 4 -> clip.substring(0, index).concat(generateForeignBytes()).concat(clip.substring(index));
            case 5 -> clip.substring(0, index).concat(generateForeignBytes()).concat(clip.substring(laterIndex));
            default -> generateForeignBytes();
        };
    }

    private ByteString generateForeignBytes() {
        return switch (random.nextInt(3)) {
            case 0 ->
                ByteString.copyFromUtf8(
                        "Got EOS from element %d\n".formatted(random.nextInt()).repeat(random.nextInt(1, 30)));
            case 1 -> ByteString.copyFrom(new byte[random.nextInt(1, 600)]);
            default -> generateBytes(random.nextInt(1 << 30), random.nextInt(1, 20_000));
        };
    }

    private void writeWithFaults(ByteString bytes, boolean mayReplacePipe) throws IOException {
        for (int offset = 0; offset < bytes.size(); ) {
            int endOffset = Math.min(bytes.size(), offset + 1 + random.nextInt(1 << random.nextInt(8, 15)));
            host.pipe.writeBytes(bytes.substring(offset, endOffset));
            offset = endOffset;
            cluster.runFor(Duration.ofMillis(random.nextInt(random.nextInt(30) == 0 ? 15_000 : 200)));
            switch (random.nextInt(60)) {
                case 0, 1 -> restartAtSpoolOrigin();
                case 2 -> host.requestStop();
                case 3 -> startOutage();
                case 4, 5, 6 -> endOutage();
                case 7 -> {
                    endOutage();
                    host.role = Role.DRAIN;
                    restartAtSpoolOrigin();
                    host.role = Role.RECORD;
                    host.waitForExit();
                }
                case 8 -> {
                    if (mayReplacePipe) {
                        earlierPipesBytes = earlierPipesBytes.concat(host.pipe.getConsumedBytes());
                        host.replacePipe();
                        restartAtSpoolOrigin();
                    }
                }
                default -> {}
            }
            if (host.hasExited()) {
                host.waitForExit();
                restartAtSpoolOrigin();
            }
        }
    }

    private void restartAtSpoolOrigin() throws IOException {
        if (host.storage.getFileLength("index") == 0) {
            spoolOrigin = (long) earlierPipesBytes.size() + host.pipe.consumedCount;
        }
        restartRecorder();
    }

    private void recordOpenFile() throws IOException {
        ByteBuffer bytes = host.storage.readFile("index");
        int lengthOffset = 16;
        if (bytes.hasRemaining()) {
            OpenFileRecord file = SpoolIndex.parseFrom(
                            bytes.slice(lengthOffset + Integer.BYTES, bytes.getInt(lengthOffset)))
                    .getProgress()
                    .getOpenFile();
            baseOffsetsByFileId.put(file.getFileId(), spoolOrigin + file.getBaseOffset());
        }
    }

    /** The only bytes that these clips have replaced are the sizes of Matroska clusters. */
    private void checkEveryByteIsStored(ByteString input) throws IOException {
        byte[] inputBytes = input.toByteArray();
        var storedOffsets = new BitSet();
        for (String path : listPaths()) {
            byte[] file = reader.readFile(path);
            int baseOffset = Math.toIntExact(
                    baseOffsetsByFileId.get(reader.getStatus(path).inodeId()));
            if (path.endsWith(FileNames.UNPARSED_SUFFIX)) {
                assertThat(ByteString.copyFrom(file))
                        .as(path)
                        .isEqualTo(input.substring(baseOffset, baseOffset + file.length));
            }
            String text = new String(file, ISO_8859_1);
            int lastClusterIndex = -100;
            for (int index = Math.max(0, -baseOffset); index < file.length; index++) {
                lastClusterIndex = text.startsWith(CLUSTER_ID, index) ? index : lastClusterIndex;
                if (file[index] == inputBytes[baseOffset + index]
                        || index - lastClusterIndex < CLUSTER_ID.length() + MAX_CLUSTER_SIZE_BYTES) {
                    storedOffsets.set(baseOffset + index);
                }
            }
        }
        assertThat(storedOffsets.nextClearBit(0))
                .as("first offset that no file has")
                .isEqualTo(input.size());
    }

    private void checkRecordings() throws Exception {
        if (lastFrames == null) {
            lastFrames = decodeFrames(lastClip);
        }
        ByteString lastHeader = lastClip.substring(0, Clips.findFragment(lastClip.toByteArray(), 0));
        var frames = new ArrayList<String>();
        for (ByteString file : readRecordings()) {
            if (file.startsWith(lastHeader)) {
                frames.addAll(decodeFrames(file));
            }
        }
        assertThat(frames).as("frames of the last clip").hasSameElementsAs(lastFrames);
    }
}
