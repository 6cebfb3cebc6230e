package io.leasefs.gateway.playback;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.playback.Clip;
import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.client.recording.RecordingWriter;
import io.leasefs.testkit.Clips;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Records clips with a clock of its own, as a camera would deliver them. A clip has 25 frames and one key frame per second. */
public final class TestFeed {
    public static final Instant START = Instant.parse("2026-03-01T12:00:00Z");
    static final int FRAME_MILLIS = 40;

    public enum Format {
        TS(Clips.MPEG_TS),
        MP4(Clips.FRAGMENTED_MP4),
        MKV(Clips.MATROSKA + " -cluster_size_limit 9M -cluster_time_limit 9000");

        final String options;

        Format(String options) {
            this.options = options;
        }
    }

    /** A clip whose {@code units} are its frames, fragments or clusters. The first has the header. */
    @SuppressWarnings("ArrayRecordComponent") // Sources are never compared.
    public record Source(Format format, byte[] bytes, List<byte[]> units, List<String> frames) {}

    public final String path = "/cameras/" + UUID.randomUUID();
    final Footage footage;

    private final LeaseFsClient client;
    private final Path directory;
    private int fileCount;
    private long nowMillis;

    public TestFeed(LeaseFsClient client, Path directory) throws IOException {
        this.client = client;
        this.directory = directory;
        footage = new Footage(client, path);
    }

    static TimeRange createRange(double fromSeconds, double toSeconds) {
        return new TimeRange(getTime(fromSeconds), getTime(toSeconds));
    }

    public static Instant getTime(double seconds) {
        return START.plusMillis(Math.round(seconds * 1000));
    }

    public static double getSeconds(Instant time) {
        return Duration.between(START, time).toMillis() / 1000.0;
    }

    public Source encodeSource(Format format, int seconds, String options) throws Exception {
        return divideSource(
                format,
                seconds,
                Clips.encodeClip(seconds, Clips.H264_AND_AAC + " -sc_threshold 0" + options + format.options));
    }

    /** Returns a source without B-frames from {@code firstSecond} on, as the muxer of another receiver writes it. */
    Source remuxSource(Source source, int firstSecond) throws Exception {
        Path file = Files.write(directory.resolve("source"), source.bytes);
        return divideSource(
                source.format,
                source.frames.size() / 25 - firstSecond,
                Clips.runFfmpeg(
                        "-i %s -c copy -bsf:v noise=amount=0:drop=lt(n\\,%d) -bsf:a noise=amount=0:drop=lt(pts*tb\\,%d)%s -"
                                .formatted(file, 25 * firstSecond, firstSecond, source.format.options)));
    }

    Source divideSource(Format format, int seconds, byte[] bytes) throws Exception {
        List<Integer> offsets = new ArrayList<>(
                switch (format) {
                    case TS -> Clips.findVideoFrames(bytes);
                    case MP4 ->
                        IntStream.range(0, seconds)
                                .mapToObj(index -> Clips.findFragment(bytes, index))
                                .toList();
                    case MKV ->
                        IntStream.range(0, bytes.length - 4)
                                .filter(index -> ByteBuffer.wrap(bytes).getInt(index) == 0x1F43B675)
                                .boxed()
                                .toList();
                });
        offsets.set(0, 0);
        offsets.add(bytes.length);
        List<byte[]> units = IntStream.range(1, offsets.size())
                .mapToObj(index -> Arrays.copyOfRange(bytes, offsets.get(index - 1), offsets.get(index)))
                .toList();
        assertThat(units.size()).isEqualTo(format == Format.TS ? 25 * seconds : seconds);
        return new Source(format, bytes, units, decodeFrames(bytes));
    }

    /** Records a new file whose first frame is captured {@code startSeconds} after {@link #START}. */
    public void recordFile(Source source, double startSeconds) throws IOException {
        Upload upload = startUpload(source);
        upload.writeSeconds(0, source.frames.size() / 25, startSeconds);
        upload.writer.closeAtEnd();
    }

    public Upload startUpload(Source source) throws IOException {
        String filePath =
                "%s/day %d/%d.%s".formatted(path, fileCount / 2, fileCount++, Ascii.toLowerCase(source.format.name()));
        return new Upload(source, filePath, client.createFile(filePath, CreateOptions.DEFAULT.withCreateParents(true)));
    }

    /** Fails at any error of the decoder, and scales no frame. */
    public List<String> decodeFrames(byte[] file) throws Exception {
        return Clips.decodeFrames("-i " + Files.write(directory.resolve("clip"), file) + " -autoscale 0");
    }

    byte[] readClip(TimeRange range) throws IOException {
        try (Clip clip = footage.openClip(range)) {
            var bytes = new ByteArrayOutputStream();
            clip.writeTo(bytes);
            return bytes.toByteArray();
        }
    }

    /** Returns -1 unless a PES packet starts in the transport packet at {@code offset}. */
    static double readPresentationSeconds(byte[] bytes, int offset) {
        int payloadOffset = offset + ((bytes[offset + 3] & 0x20) == 0 ? 4 : 5 + (bytes[offset + 4] & 0xFF));
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if ((bytes[offset + 1] & 0x40) == 0 || buffer.getInt(payloadOffset) >>> 8 != 1) {
            return -1;
        }
        int field = buffer.getInt(payloadOffset + 10);
        return ((field >>> 17) << 15 | (field & 0xFFFF) >> 1) / 90_000.0;
    }

    public final class Upload {
        public final String filePath;
        public final RecordingWriter writer;
        private final Source source;
        private CompletableFuture<Long> lastFlush = CompletableFuture.completedFuture(0L);

        Upload(Source source, String filePath, LeaseFsOutputStream output) {
            this.source = source;
            this.filePath = filePath;
            writer = new RecordingWriter(output, flush -> lastFlush = flush, () -> Instant.ofEpochMilli(nowMillis));
        }

        /** Writes and flushes a part of the source, whose first frame is captured at {@code startSeconds}. A fragment or cluster arrives at its end. */
        public void writeSeconds(int firstSecond, int endSecond, double startSeconds) throws IOException {
            writeBeforePause(firstSecond, endSecond, startSeconds, 0);
        }

        /** Writes a part of an MPEG-TS source without a flush. Frame {@code firstIndex} is captured at {@code startSeconds}. */
        void writeFrames(int firstIndex, int endIndex, double startSeconds) throws IOException {
            for (int index = firstIndex; index < endIndex; index++) {
                nowMillis = getTime(startSeconds).toEpochMilli() + (long) (index - firstIndex) * FRAME_MILLIS;
                writer.write(ByteBuffer.wrap(source.units.get(index)));
            }
        }

        /** Writes and flushes {@code bytes}, which arrive at {@code seconds}. */
        void writeBytes(byte[] bytes, double seconds) throws IOException {
            writeUnflushed(bytes, seconds);
            writer.startFlush();
        }

        void writeUnflushed(byte[] bytes, double seconds) throws IOException {
            nowMillis = getTime(seconds).toEpochMilli();
            writer.write(ByteBuffer.wrap(bytes));
        }

        void waitForFlush() {
            writer.startFlush();
            lastFlush.join();
        }

        /** Writes MPEG-TS, each of whose PES packets arrives at its presentation time, counted from the first one. */
        void writePackets(byte[] bytes) throws IOException {
            double firstSeconds = -1;
            int startOffset = 0;
            double seconds = 0;
            for (int offset = 0; offset < bytes.length; offset += 188) {
                double packetSeconds = readPresentationSeconds(bytes, offset);
                if (packetSeconds >= 0) {
                    writeBytes(Arrays.copyOfRange(bytes, startOffset, offset), seconds);
                    firstSeconds = firstSeconds < 0 ? packetSeconds : firstSeconds;
                    seconds = Math.max(seconds, packetSeconds - firstSeconds);
                    startOffset = offset;
                }
            }
            writeBytes(Arrays.copyOfRange(bytes, startOffset, bytes.length), seconds);
        }

        /** Like {@link #writeSeconds}, for a camera that then pauses until {@code resumeSeconds}. */
        void writeBeforePause(int firstSecond, int endSecond, double startSeconds, double resumeSeconds)
                throws IOException {
            int unitCount = source.format == Format.TS ? 25 : 1;
            for (int index = firstSecond * unitCount; index < endSecond * unitCount; index++) {
                // The encoder has held the fragment in which a pause began.
                boolean isHeld = source.format != Format.TS && index == endSecond - 1 && resumeSeconds > 0;
                nowMillis = isHeld
                        ? getTime(resumeSeconds).toEpochMilli()
                        : getTime(startSeconds
                                        + (double) index / unitCount
                                        - firstSecond
                                        + (source.format == Format.TS ? 0 : 1))
                                .toEpochMilli();
                writer.write(ByteBuffer.wrap(source.units.get(index)));
                if ((index + 1) % unitCount == 0) {
                    writer.startFlush();
                }
            }
            lastFlush.join();
        }
    }
}
