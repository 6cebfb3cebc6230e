package io.leasefs.ingest.ffmpeg;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random key frames of H.264, in reads of random sizes. */
class KeyFrameFilterTest {
    private static final int PACKET_BYTES = 188;
    private static final int SEED_COUNT = 2000;
    private static final ByteString PES_HEADER = ByteString.fromHex("000001e000008080052100010001");
    private static final ByteString DELIMITER = ByteString.fromHex("0000000109f0");

    private Random random = new Random(0);

    @Test
    void putsDelimiterFirstAndKeepsOneGroupOfParameterSets() {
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
    void passesEveryByteOfMalformedFrames() {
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

    /** Each letter is the sequence parameter set of a key frame. The child inserts set "a" where the camera sends none. */
    @ParameterizedTest
    @CsvSource({
        "aaaaaaa, false",
        "abbbbbbb, false",
        "aabbbbbaa, false",
        "abbbbbaaaaabbbbba, false",
        "aaba, true",
        "aabbbba, true",
        "aabbbbbab, true",
        "aabbbbbca, true"
    })
    void reportsInitialParameterSetsUnlessCameraRepeatsItsOwn(String setNames, boolean isDefectExpected) {
        var filter = new KeyFrameFilter();
        for (int index = 0; index < setNames.length(); index++) {
            char setName = setNames.charAt(index);
            byte[] packets = formatPackets(
                    DELIMITER.concat(ByteString.fromHex("0000000167%c10000000168ce0000016588".formatted(setName))));
            assertThat(filter.filterPackets(packets, packets.length)).isEqualTo(packets.length);
        }

        assertThat(filter.findDefect())
                .isEqualTo(isDefectExpected ? "the camera has changed its parameter sets" : null);
    }

    private ByteString createUnit(String startHex) {
        byte[] body = new byte[1 + random.nextInt(random.nextBoolean() ? 10 : 400)];
        for (int index = 0; index < body.length; index++) {
            body[index] = (byte) random.nextInt(1, 256);
        }
        return ByteString.fromHex((random.nextBoolean() ? "00000001" : "000001") + startHex)
                .concat(ByteString.copyFrom(body));
    }

    private byte[] filterInPieces(byte[] packets) {
        var filter = new KeyFrameFilter();
        var output = new ByteArrayOutputStream();
        byte[] block = new byte[packets.length];
        int length = 0;
        for (int offset = 0; offset < packets.length; ) {
            int byteCount = Math.min(packets.length - offset, random.nextInt(1, 500));
            System.arraycopy(packets, offset, block, length, byteCount);
            offset += byteCount;
            length += byteCount;
            int finalLength = filter.filterPackets(block, length);
            output.write(block, 0, finalLength);
            length -= finalLength;
            System.arraycopy(block, finalLength, block, 0, length);
        }
        output.write(block, 0, length);
        return output.toByteArray();
    }

    /** Each packet has an adaptation field, and a null packet follows it. */
    private static byte[] formatPackets(ByteString frame) {
        ByteString content = PES_HEADER.concat(frame);
        var output = new ByteArrayOutputStream();
        for (int offset = 0; offset < content.size(); offset += PACKET_BYTES - 6) {
            ByteString payload = content.substring(offset, Math.min(content.size(), offset + PACKET_BYTES - 6));
            byte[] packet = new byte[PACKET_BYTES];
            Arrays.fill(packet, (byte) 0xFF);
            ByteBuffer.wrap(packet)
                    .putInt(offset == 0 ? 0x4741_0030 : 0x4701_0030)
                    .put((byte) (PACKET_BYTES - 5 - payload.size()))
                    .put((byte) (offset == 0 ? 0x40 : 0));
            payload.copyTo(packet, PACKET_BYTES - payload.size());
            output.writeBytes(packet);
            output.writeBytes(
                    ByteBuffer.allocate(PACKET_BYTES).putInt(0x471F_FF10).array());
        }
        return output.toByteArray();
    }
}
