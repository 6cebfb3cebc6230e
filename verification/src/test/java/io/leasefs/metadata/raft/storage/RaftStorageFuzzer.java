package io.leasefs.metadata.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.leasefs.metadata.raft.StorageDevice;
import io.leasefs.verification.fuzz.Checksums;
import io.leasefs.verification.fuzz.FuzzInput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Fuzzes the Raft log and the term file. Each is refused with an IOException, which starts a refill, or is usable. */
public final class RaftStorageFuzzer {
    private static final int HEADER_BYTES = 12;
    private static final int ENTRIES_PER_SEGMENT = 2;
    private static final PeerId PEER = new PeerId("127.0.0.1", 1);

    private RaftStorageFuzzer() {}

    public static void runLog(FuzzInput input) throws IOException {
        Path directory = Files.createTempDirectory("leasefs-fuzz-");
        try {
            writeSegment(directory, 1, input);
            writeSegment(directory, 1 + ENTRIES_PER_SEGMENT, input);
            SegmentLog log;
            try {
                log = new SegmentLog(directory, 1 << 20, StorageDevice.LOCAL, RaftStorageFuzzer::failOnFatalError);
            } catch (IOException _) {
                return;
            }
            try {
                readEntries(log);
            } finally {
                log.shutdown();
            }
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    public static void runTermFile(FuzzInput input) throws IOException {
        Path file = Files.createTempFile("leasefs-fuzz-", ".term");
        try {
            TermFile.writeFile(file, 5, PEER);
            byte[] content = mutateContent(Files.readAllBytes(file), input);
            if (content.length >= Integer.BYTES && !input.readChance(8)) {
                Checksums.setChecksum(content, 0, Integer.BYTES, content.length);
            }
            Files.write(file, content);
            TermFile termFile;
            try {
                termFile = new TermFile(file, StorageDevice.LOCAL, RaftStorageFuzzer::failOnFatalError);
            } catch (IOException _) {
                return;
            }
            assertThat(termFile.getTerm()).isNotNegative();
            assertThat(termFile.getVotedFor()).isNotNull();
        } finally {
            Files.delete(file);
        }
    }

    private static void readEntries(SegmentLog log) {
        var options = new LogStorageOptions();
        options.setConfigurationManager(new ConfigurationManager());
        assertThat(log.init(options)).isTrue();
        for (long index = log.getFirstLogIndex(); index <= log.getLastLogIndex(); index++) {
            assertThat(log.getEntry(index).getId().getIndex()).isEqualTo(index);
        }
    }

    private static void writeSegment(Path directory, long firstIndex, FuzzInput input) throws IOException {
        var records = new ByteArrayOutputStream();
        for (long index = firstIndex; index < firstIndex + ENTRIES_PER_SEGMENT; index++) {
            byte[] payload = encodeEntry(index);
            records.write(encodeRecord(input.readChance(4) ? mutateContent(payload, input) : payload));
        }
        byte[] content = input.readChance(8) ? mutateContent(records.toByteArray(), input) : records.toByteArray();
        long nameIndex = input.readChance(16) ? input.mutateNumber(firstIndex) : firstIndex;
        Files.write(directory.resolve(String.format(Locale.ROOT, "%019d.log", nameIndex)), content);
    }

    private static byte[] encodeEntry(long index) {
        boolean isConfiguration = index % 2 == 1;
        var entry = new LogEntry(isConfiguration ? EntryType.ENTRY_TYPE_CONFIGURATION : EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(index, 1));
        if (isConfiguration) {
            entry.setPeers(List.of(PEER));
        } else {
            entry.setData(ByteBuffer.allocate(5));
        }
        return V2Encoder.INSTANCE.encode(entry);
    }

    private static byte[] encodeRecord(byte[] payload) {
        byte[] record = ByteBuffer.allocate(HEADER_BYTES + payload.length + 1)
                .putInt(payload.length)
                .position(HEADER_BYTES)
                .put(payload)
                .put((byte) 0xFF)
                .array();
        Checksums.setChecksum(record, Integer.BYTES, 0, Integer.BYTES);
        Checksums.setChecksum(record, 2 * Integer.BYTES, HEADER_BYTES, HEADER_BYTES + payload.length);
        return record;
    }

    private static byte[] mutateContent(byte[] content, FuzzInput input) {
        for (int count = input.readIndex(3); count >= 0; count--) {
            input.mutateBytes(content, 0, content.length);
        }
        return input.readChance(4) ? Arrays.copyOf(content, input.readIndex(2 * content.length)) : content;
    }

    private static void failOnFatalError(Throwable error) {
        throw new AssertionError("state that was accepted causes a fatal error", error);
    }
}
