package io.leasefs.verification.blackbox.workload;

import static io.leasefs.verification.blackbox.workload.RecordCodec.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.leasefs.verification.blackbox.history.Response.Segment;
import io.leasefs.verification.blackbox.workload.RecordCodec.CorruptContentException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    private static final byte[] RECORD = encodeRecord("/f", 1, 0, 50);

    @Test
    void attributesEachByteToItsWriter() throws IOException {
        byte[] content = Bytes.concat(RECORD, encodeRecord("/f", 1, 50, 21), encodeRecord("/f", 2, 71, 1000));
        assertThat(decodeContent(content)).containsExactly(new Segment(1, 0, 71), new Segment(2, 71, 1071));
    }

    @Test
    void rejectsEveryFlippedBit() {
        for (int bitIndex = 0; bitIndex < RECORD.length * 8; bitIndex++) {
            byte[] damaged = RECORD.clone();
            damaged[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            assertCorrupt(damaged);
        }
    }

    @Test
    void rejectsEveryTornTail() {
        for (int length = 1; length < RECORD.length; length++) {
            assertCorrupt(Arrays.copyOf(RECORD, length));
        }
    }

    @Test
    void rejectsDuplicatedRecordAndRecordOfAnotherFile() {
        assertCorrupt(Bytes.concat(RECORD, RECORD));
        assertCorrupt(encodeRecord("/g", 1, 0, 50));
    }

    private static void assertCorrupt(byte[] content) {
        assertThatThrownBy(() -> decodeContent(content)).isInstanceOf(CorruptContentException.class);
    }

    private static List<Segment> decodeContent(byte[] content) throws IOException {
        RecordCodec codec = new RecordCodec("/f");
        InputStream input = new ByteArrayInputStream(content);
        while (codec.decodeRecord(input)) {}
        return codec.getSegments();
    }
}
