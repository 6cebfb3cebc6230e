package io.leasefs.gateway.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.leasefs.gateway.playback.TestFeed.Format;
import io.leasefs.testkit.Clips;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Noise as video and audio, so that eight bytes identify each frame in any output, without a parser of the project. */
final class NumberedStream {
    static final int FRAME_COUNT = 600;

    /** A frame, or a fragment or cluster of up to ten. {@code firstNumber} is that of its first video frame. */
    @SuppressWarnings("ArrayRecordComponent") // Units are never compared.
    record Unit(byte[] bytes, int firstNumber, int endNumber, List<Integer> audioNumbers) {}

    final Format format;
    final int groupFrameCount;
    final byte[] header;
    final List<Unit> units = new ArrayList<>();

    private final Map<Long, Integer> videoNumbersBySignature;
    private final Map<Long, Integer> audioNumbersBySignature;

    NumberedStream(Format format, int groupFrameCount, Path directory) throws Exception {
        this.format = format;
        this.groupFrameCount = groupFrameCount;
        Path master = Files.write(
                directory.resolve("master"),
                Clips.runFfmpeg(
                        "-f lavfi -i color=gray:size=48x32:rate=25:d=24,noise=alls=90:allf=t -f lavfi -i anoisesrc=r=16000:d=23.8:seed=1"
                                + " -c:v libx264 -preset ultrafast -threads 1 -qp 20 -sc_threshold 0 -g "
                                + groupFrameCount + " -c:a aac -f nut -"));
        videoNumbersBySignature = readSignatures(master, "v");
        audioNumbersBySignature = readSignatures(master, "a");
        byte[] bytes = Clips.runFfmpeg("-i " + master + " -c copy"
                + switch (format) {
                    case TS -> Clips.MPEG_TS + " -muxdelay 0.1 -bsf:v dump_extra";
                    case MP4 -> Clips.FRAGMENTED_MP4 + "+skip_trailer -frag_duration 400000";
                    case MKV -> Clips.MATROSKA + " -cluster_size_limit 9M -cluster_time_limit 390";
                }
                + " -");
        var offsets = new ArrayList<>(
                format == Format.TS
                        ? Clips.findVideoFrames(bytes)
                        : IntStream.range(0, bytes.length - Long.BYTES)
                                .filter(index -> format == Format.MKV
                                        ? ByteBuffer.wrap(bytes).getInt(index) == 0x1F43B675
                                        : ByteBuffer.wrap(bytes).getInt(index + Integer.BYTES) == 0x6D6F6F66)
                                .boxed()
                                .toList());
        header = Arrays.copyOf(bytes, offsets.getFirst());
        offsets.add(bytes.length);
        for (int index = 1, number = 0; index < offsets.size(); index++) {
            byte[] unit = Arrays.copyOfRange(bytes, offsets.get(index - 1), offsets.get(index));
            int frameCount = listVideoNumbers(unit).size();
            units.add(new Unit(unit, number, number + frameCount, listAudioNumbers(unit)));
            number += frameCount;
        }
        assertThat(units.getLast().endNumber()).isEqualTo(FRAME_COUNT);
        assertThat(units.stream().filter(this::startsGroup)).hasSize(FRAME_COUNT / groupFrameCount);
    }

    boolean startsGroup(Unit unit) {
        return unit.firstNumber() % groupFrameCount == 0 && unit.endNumber() > unit.firstNumber();
    }

    List<Integer> listVideoNumbers(byte[] bytes) {
        return listNumbers(format == Format.TS ? joinPayloads(bytes, 0x100) : bytes, videoNumbersBySignature);
    }

    List<Integer> listAudioNumbers(byte[] bytes) {
        return listNumbers(format == Format.TS ? joinPayloads(bytes, 0x101) : bytes, audioNumbersBySignature);
    }

    private static List<Integer> listNumbers(byte[] bytes, Map<Long, Integer> numbersBySignature) {
        var numbers = new ArrayList<Integer>();
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        for (int index = 0; index + Long.BYTES <= bytes.length; index++) {
            Integer number = numbersBySignature.get(buffer.getLong(index));
            if (number != null) {
                numbers.add(number);
            }
        }
        return numbers;
    }

    private static byte[] joinPayloads(byte[] bytes, int pid) {
        var payloads = new ByteArrayOutputStream();
        for (int offset = 0; offset + 188 <= bytes.length; offset += 188) {
            if ((ByteBuffer.wrap(bytes).getShort(offset + 1) & 0x1FFF) == pid) {
                int headerBytes = (bytes[offset + 3] & 0x20) == 0 ? 4 : 5 + (bytes[offset + 4] & 0xFF);
                payloads.write(bytes, offset + headerBytes, 188 - headerBytes);
            }
        }
        return payloads.toByteArray();
    }

    private static Map<Long, Integer> readSignatures(Path file, String track) throws Exception {
        String input = "-i %s -map 0:%s -c copy".formatted(file, track);
        ByteBuffer packets = ByteBuffer.wrap(Clips.runFfmpeg(input + " -f data -"));
        var numbers = new HashMap<Long, Integer>();
        int offset = 0;
        for (String line : new String(Clips.runFfmpeg(input + " -f framecrc -"), UTF_8)
                .lines()
                .toList()) {
            if (!line.startsWith("#")) {
                int size = Integer.parseInt(
                        Splitter.on(',').trimResults().splitToList(line).get(4));
                assertThat(numbers.put(packets.getLong(offset + size * 3 / 4), numbers.size()))
                        .isNull();
                offset += size;
            }
        }
        return numbers;
    }
}
