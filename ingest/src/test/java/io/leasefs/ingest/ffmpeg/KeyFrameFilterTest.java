package io.leasefs.ingest.ffmpeg;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Random key frames of H.264, in reads of random sizes. */
class KeyFrameFilterTest {
    private static final int PACKET_BYTES = 188;
    private static final int SEED_COUNT = 2000;
    private static final ByteString PES_HEADER = ByteString.fromHex("000001e000008080052100010001");
    private static final ByteString DELIMITER = ByteString.fromHex("0000000109f0");

    private Random random = new Random(0);
    private KeyFrameSizes sizes = new KeyFrameSizes();

    @Test
    void putsDelimiterFirstAndKeepsOneGroupOfParameterSets() throws Exception {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            random = new Random(seed);
            ByteString describedSets = createUnit("67").concat(createUnit("68ce"));
            // A picture parameter set with another id supersedes nothing.
            String pictureSetStart = random.nextBoolean() ? "68ee" : "6853";
            ByteString ownSets =
                    random.nextBoolean() ? createUnit("67").concat(createUnit(pictureSetStart)) : ByteString.EMPTY;
            ByteString rest = (random.nextBoolean() ? createUnit("06") : ByteString.EMPTY)
                    .concat(ownSets)
                    .concat(createUnit("65"));
            ByteString start = random.nextBoolean() ? describedSets.concat(DELIMITER) : DELIMITER.concat(describedSets);
            boolean isSuperseded = !ownSets.isEmpty() && pictureSetStart.equals("68ee");
            ByteString expectedSets =
                    isSuperseded ? ByteString.copyFrom(new byte[describedSets.size()]) : describedSets;

            assertThat(filterInPieces(formatPackets(start.concat(rest))))
                    .as("seed %d", seed)
                    .isEqualTo(formatPackets(DELIMITER.concat(expectedSets).concat(rest)));
        }
    }

    @Test
    void passesEveryByteOfMalformedFrames() throws Exception {
        List<String> pieces =
                List.of("000001", "00000001", "00", "09", "67", "68", "65", "4001", "42", "44", "46", "26", "b3", "01");
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            random = new Random(seed);
            var frame = new StringBuilder();
            random.ints(random.nextInt(200), 0, 2 * pieces.size())
                    .forEach(index -> frame.append(pieces.get(index < pieces.size() ? index : 0)));
            byte[] packets = formatPackets(ByteString.fromHex(frame.toString()));

            assertThat(filterInPieces(packets)).as("seed %d", seed).hasSameSizeAs(packets);
        }
    }

    /**
     * The camera changes its sets at random, also back to the initial ones, and sends them with a random subset of the frames. The
     * child inserts the initial sets into some key frames. Each key frame must define the camera's current sets last.
     */
    @Test
    void givesEachKeyFrameTheCurrentParameterSets() throws Exception {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            random = new Random(seed);
            sizes = new KeyFrameSizes();
            List<ByteString> sequenceSets = List.of(createUnit("6742"), createUnit("674d"));
            List<ByteString> pictureSets = List.of(createUnit("68ce"), createUnit("68ee"));
            ByteString initialSets = sequenceSets.getFirst().concat(pictureSets.getFirst());
            ByteString sequenceSet = sequenceSets.getFirst();
            ByteString pictureSet = pictureSets.getFirst();
            var packets = new ByteArrayOutputStream();
            var expectedFrames = new ArrayList<List<ByteString>>();
            for (int index = 0; index < 12; index++) {
                boolean isKeyFrame = index == 0 || random.nextBoolean();
                int ownSetCount = random.nextInt(3);
                sequenceSet = ownSetCount > 1 ? sequenceSets.get(random.nextInt(2)) : sequenceSet;
                pictureSet = ownSetCount > 0 ? pictureSets.get(random.nextInt(2)) : pictureSet;
                ByteString slice = createUnit(isKeyFrame ? "65" : "41");
                ByteString frame = (ownSetCount > 1 ? sequenceSet : ByteString.EMPTY)
                        .concat(ownSetCount > 0 ? pictureSet : ByteString.EMPTY)
                        .concat(slice);
                if (isKeyFrame) {
                    sizes.addSize(frame.size());
                    boolean inserts = (index == 0 || random.nextBoolean()) && !frame.startsWith(initialSets);
                    frame = inserts ? initialSets.concat(frame) : frame;
                }
                packets.writeBytes(formatPackets(DELIMITER.concat(frame), isKeyFrame));
                expectedFrames.add(isKeyFrame ? List.of(sequenceSet, pictureSet, slice) : List.of(slice));
            }

            List<String> frames = listFrames(filterInPieces(numberPackets(packets.toByteArray())));

            assertThat(frames).hasSameSizeAs(expectedFrames);
            for (int index = 0; index < frames.size(); index++) {
                for (ByteString unit : expectedFrames.get(index)) {
                    String expectedUnit = CharMatcher.anyOf("\0\1").trimLeadingFrom(unit.toString(ISO_8859_1));
                    assertThat(findLastUnit(frames.get(index), expectedUnit.charAt(0)))
                            .as("seed %d, frame %d", seed, index)
                            .isEqualTo(expectedUnit);
                }
            }
        }
    }

    @Test
    void needsNewConnectionIfLoggedSizeDoesNotFitFrame() throws Exception {
        var filter = new KeyFrameFilter(sizes);
        for (char setName : "aba".toCharArray()) {
            sizes.addSize(100_000);
            byte[] packets = formatPackets(
                    DELIMITER.concat(ByteString.fromHex("0000000167%c10000000168ce0000016588".formatted(setName))));
            assertThat(filter.filterBytes(packets, packets.length, false, _ -> {}))
                    .isEqualTo(packets.length);
        }

        assertThat(filter.findDefect()).isEqualTo("the camera has changed its parameter sets");
    }

    private static String findLastUnit(String frame, char unitHeader) {
        return Splitter.on("\0\0\1")
                .splitToStream(frame)
                .filter(unit -> unit.startsWith(String.valueOf(unitHeader)))
                .map(CharMatcher.is('\0')::trimTrailingFrom)
                .reduce("", (_, later) -> later);
    }

    private static byte[] numberPackets(byte[] packets) {
        for (int offset = 0; offset < packets.length; offset += 2 * PACKET_BYTES) {
            packets[offset + 3] |= (byte) (offset / (2 * PACKET_BYTES) & 0x0F);
        }
        return packets;
    }

    /** Returns the payloads of the video, and checks its continuity counters. */
    private static List<String> listFrames(byte[] packets) {
        var frames = new ArrayList<String>();
        int counter = 0;
        for (int offset = 0; offset < packets.length; offset += PACKET_BYTES) {
            if (packets[offset + 2] == 0) {
                assertThat(packets[offset + 3] & 0x0F).isEqualTo(counter++ & 0x0F);
                int headerBytes = (packets[offset + 3] & 0x20) == 0 ? 4 : 5 + Byte.toUnsignedInt(packets[offset + 4]);
                String start = (packets[offset + 1] & 0x40) == 0 ? frames.removeLast() : "";
                frames.add(start + new String(packets, offset + headerBytes, PACKET_BYTES - headerBytes, ISO_8859_1));
            }
        }
        return frames;
    }

    private ByteString createUnit(String startHex) {
        byte[] body = new byte[1 + random.nextInt(random.nextBoolean() ? 10 : 400)];
        for (int index = 0; index < body.length; index++) {
            body[index] = (byte) random.nextInt(1, 256);
        }
        return ByteString.fromHex((random.nextBoolean() ? "00000001" : "000001") + startHex)
                .concat(ByteString.copyFrom(body));
    }

    private byte[] filterInPieces(byte[] packets) throws InterruptedException {
        var filter = new KeyFrameFilter(sizes);
        var output = new ByteArrayOutputStream();
        byte[] block = new byte[packets.length];
        int length = 0;
        for (int offset = 0; offset < packets.length; ) {
            int byteCount = Math.min(packets.length - offset, random.nextInt(1, 500));
            System.arraycopy(packets, offset, block, length, byteCount);
            offset += byteCount;
            length += byteCount;
            int finalLength = filter.filterBytes(
                    block,
                    length,
                    offset == packets.length,
                    bytes -> output.writeBytes(ByteString.copyFrom(bytes).toByteArray()));
            length -= finalLength;
            System.arraycopy(block, finalLength, block, 0, length);
        }
        return output.toByteArray();
    }

    private static byte[] formatPackets(ByteString keyFrame) {
        return formatPackets(keyFrame, true);
    }

    /** Each packet has an adaptation field, and a null packet follows it. */
    private static byte[] formatPackets(ByteString frame, boolean isKeyFrame) {
        ByteString content = PES_HEADER.concat(frame);
        var output = new ByteArrayOutputStream();
        for (int offset = 0; offset < content.size(); offset += PACKET_BYTES - 6) {
            ByteString payload = content.substring(offset, Math.min(content.size(), offset + PACKET_BYTES - 6));
            byte[] packet = new byte[PACKET_BYTES];
            Arrays.fill(packet, (byte) 0xFF);
            ByteBuffer.wrap(packet)
                    .putInt(offset == 0 ? 0x4741_0030 : 0x4701_0030)
                    .put((byte) (PACKET_BYTES - 5 - payload.size()))
                    .put((byte) (offset == 0 && isKeyFrame ? 0x40 : 0));
            payload.copyTo(packet, PACKET_BYTES - payload.size());
            output.writeBytes(packet);
            output.writeBytes(
                    ByteBuffer.allocate(PACKET_BYTES).putInt(0x471F_FF10).array());
        }
        return output.toByteArray();
    }
}
