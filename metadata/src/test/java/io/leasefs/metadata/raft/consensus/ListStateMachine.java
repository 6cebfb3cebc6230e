package io.leasefs.metadata.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.leasefs.metadata.log.ClientLoad;
import io.leasefs.metadata.log.LogStateMachine;
import io.leasefs.metadata.wire.Contacts;
import io.leasefs.metadata.wire.LogState;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** A state machine that lists its entries, with switches that damage or delay its images. */
final class ListStateMachine implements LogStateMachine {
    static final String GENERATION_ENTRY = "raise the generation";

    final List<String> entries = new CopyOnWriteArrayList<>();
    final List<Integer> entryCountsOfImages = new CopyOnWriteArrayList<>();
    final AtomicInteger startedImageCount = new AtomicInteger();
    final AtomicInteger loadedImageCount = new AtomicInteger();
    volatile long leaderTerm;
    volatile boolean hasLed;
    volatile int burstConnectionCount;
    volatile int generationAfterLoss;
    volatile LogState logState = LogState.LOG_STATE_UNKNOWN;
    volatile Contacts contacts = Contacts.getDefaultInstance();
    volatile CompletableFuture<Void> applyRelease = CompletableFuture.completedFuture(null);
    volatile boolean writesBadImages;
    volatile CompletableFuture<Void> imageRelease = CompletableFuture.completedFuture(null);

    @Override
    public void applyEntry(long index, ByteString entry) {
        applyRelease.join();
        entries.add(entry.toStringUtf8());
    }

    @Override
    public void onLeaderStart(long term) {
        assertThat(leaderTerm).isZero();
        leaderTerm = term;
        hasLed = true;
    }

    @Override
    public void onLeaderStop() {
        assertThat(leaderTerm).isPositive();
        leaderTerm = 0;
    }

    @Override
    public ClientLoad getClientLoad() {
        return new ClientLoad(burstConnectionCount, System.nanoTime());
    }

    @Override
    public Contacts getContacts() {
        return contacts;
    }

    @Override
    public int getGeneration() {
        return entries.contains(GENERATION_ENTRY) ? 1 : 0;
    }

    @Override
    public int getGenerationAfterLoss() {
        return generationAfterLoss;
    }

    @Override
    public LogState getLogState() {
        return leaderTerm > 0 ? logState : LogState.LOG_STATE_UNKNOWN;
    }

    @Override
    public FrozenImage freezeImage() {
        entryCountsOfImages.add(entries.size());
        byte[] content = ByteString.copyFromUtf8(String.join("\n", entries)).toByteArray();
        return output -> {
            startedImageCount.incrementAndGet();
            imageRelease.join();
            output.write(Ints.toByteArray(Arrays.hashCode(content) + (writesBadImages ? 1 : 0)));
            output.write(content);
        };
    }

    @Override
    public Runnable readImage(InputStream input) throws IOException {
        List<String> loadedEntries = parseImage(input);
        return () -> {
            entries.clear();
            entries.addAll(loadedEntries);
            loadedImageCount.incrementAndGet();
        };
    }

    static List<String> parseImage(InputStream input) throws IOException {
        int expectedChecksum = new DataInputStream(input).readInt();
        byte[] content = input.readAllBytes();
        if (Arrays.hashCode(content) != expectedChecksum) {
            throw new IOException("the image fails its checksum");
        }
        return ByteString.copyFrom(content).toStringUtf8().lines().toList();
    }
}
