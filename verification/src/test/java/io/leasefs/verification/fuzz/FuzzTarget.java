package io.leasefs.verification.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.leasefs.chunkserver.store.journal.JournalFuzzer;
import io.leasefs.metadata.raft.storage.RaftStorageFuzzer;
import io.leasefs.protocol.transport.TransportFuzzer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Locale;

/** The fuzzers. Each returns normally if its input was accepted or properly refused. */
public enum FuzzTarget {
    MESSAGES(MessageFuzzer::runInput, 60),
    EDITS(MetadataStateFuzzer::runEdits, 1000),
    IMAGE(MetadataStateFuzzer::runImage, 1000),
    RAFT_LOG(RaftStorageFuzzer::runLog, 100),
    RAFT_TERM(RaftStorageFuzzer::runTermFile, 100),
    FILE_STORE(ChunkStorageFuzzer::runFileStore, 300),
    JOURNAL(JournalFuzzer::runInput, 300),
    LOG_STORE(ChunkStorageFuzzer::runLogStore, 150),
    STATE_FILE(ChunkStorageFuzzer::runStateFile, 50),
    PACKETS(ValueFuzzer::runPackets, 2000),
    FRAMES(TransportFuzzer::runInput, 500),
    MPEG_TS(ContainerFuzzer::runTransportStream, 2000),
    FRAGMENTED_MP4(ContainerFuzzer::runFragmentedMp4, 2000),
    MATROSKA(ContainerFuzzer::runMatroska, 2000),
    PATHS(ValueFuzzer::runPath, 2000),
    SETTINGS(ValueFuzzer::runSettings, 1000);

    /** Counts garbage too, so it is far above the live memory of any valid input. */
    private static final long MAX_ALLOCATED_BYTES = 768 << 20;

    private static FuzzTarget selectedTarget;

    private interface Fuzzer {
        void runInput(FuzzInput input) throws IOException;
    }

    @SuppressWarnings("ImmutableEnumChecker")
    private final Fuzzer fuzzer;

    final int randomInputCount;

    FuzzTarget(Fuzzer fuzzer, int randomInputCount) {
        this.fuzzer = fuzzer;
        this.randomInputCount = randomInputCount;
    }

    /** Jazzer calls this with the target's name. */
    public static void fuzzerInitialize(String[] arguments) {
        selectedTarget = valueOf(arguments[0].toUpperCase(Locale.ROOT));
    }

    /** Jazzer calls this with each input. */
    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        selectedTarget.runInput(input);
    }

    void runInput(byte[] input) throws IOException {
        // The first run of a path also loads and instruments its classes.
        if (measureAllocatedBytes(input) >= MAX_ALLOCATED_BYTES) {
            assertThat(measureAllocatedBytes(input)).as("allocated bytes").isLessThan(MAX_ALLOCATED_BYTES);
        }
    }

    private long measureAllocatedBytes(byte[] input) throws IOException {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        fuzzer.runInput(new FuzzInput(input));
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
