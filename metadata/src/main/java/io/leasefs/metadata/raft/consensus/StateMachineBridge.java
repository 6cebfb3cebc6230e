package io.leasefs.metadata.raft.consensus;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.leasefs.metadata.log.LogStateMachine;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.raft.MemberContext;
import io.leasefs.metadata.raft.storage.ImageStore;
import io.leasefs.metadata.raft.storage.StoredState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Passes JRaft's state machine callbacks to a {@link LogStateMachine} on the event loop.
 *
 * <p>Invariant: a callback returns only after the loop has run it. JRaft's applied index is therefore the loop's,
 * which orders read barriers, leadership changes and images with the entries, and at most two batches are buffered.
 * The loop must never wait for JRaft.
 */
final class StateMachineBridge extends StateMachineAdapter {
    private static final int MAX_BATCH_ENTRY_COUNT = 256;

    /** About 4 ms of the loop. Each slice of a full report waits for the queued batches three times. */
    private static final int MAX_BATCH_BYTES = 64 << 10;

    private final MemberContext context;
    private final LogStateMachine stateMachine;
    private final StoredState state;
    private final ImageScheduler imageScheduler;
    private final CompletableFuture<Boolean> mayLead = new CompletableFuture<>();
    private volatile String leaderAddress = "";
    private volatile long appliedIndex;
    private volatile int generation;
    private volatile boolean isLeader;

    /** Confined to the loop. */
    private @Nullable Throwable taskFailure;

    StateMachineBridge(
            MemberContext context, LogStateMachine stateMachine, StoredState state, ImageScheduler imageScheduler) {
        this.context = context;
        this.stateMachine = stateMachine;
        this.state = state;
        this.imageScheduler = imageScheduler;
    }

    /** Advances the log by an entry that the state machine does not see. */
    static void appendEmptyEntry(Node node) {
        node.apply(new Task(ByteBuffer.allocate(0), _ -> {}));
    }

    void allowLeadership() {
        mayLead.complete(true);
    }

    /** Releases a start of leadership that waits for {@link #allowLeadership}. */
    void forbidLeadership() {
        mayLead.complete(false);
    }

    String getLeaderAddress() {
        return leaderAddress;
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    int getGeneration() {
        return generation;
    }

    /** Returns whether a restart would begin in {@code minGeneration} or a later one. */
    boolean isGenerationStored(int minGeneration) {
        // The image is requested before the generation changes.
        return generation >= minGeneration && imageScheduler.isRequestedImageStored();
    }

    boolean isLeader() {
        return isLeader;
    }

    @Override
    public void onApply(Iterator iterator) {
        // On busy processors each wake-up takes milliseconds, so a replay keeps the loop's next batch queued.
        CompletableFuture<?> previousBatch = CompletableFuture.completedFuture(null);
        while (iterator.hasNext()) {
            long firstIndex = iterator.getIndex();
            List<ByteString> batch = new ArrayList<>();
            long batchBytes = 0;
            while (iterator.hasNext() && batch.size() < MAX_BATCH_ENTRY_COUNT && batchBytes < MAX_BATCH_BYTES) {
                ByteBuffer data = iterator.next();
                batch.add(data == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(data.duplicate()));
                batchBytes += batch.getLast().size();
            }
            CompletableFuture<?> currentBatch = startOnLoop(() -> applyBatch(firstIndex, batch));
            imageScheduler.recordEntries(batch.size(), batchBytes);
            previousBatch.join();
            previousBatch = currentBatch;
        }
        previousBatch.join();
    }

    private void applyBatch(long firstIndex, List<ByteString> batch) throws IOException {
        long index = firstIndex;
        for (ByteString entry : batch) {
            appliedIndex = index;
            if (!entry.isEmpty()) {
                stateMachine.applyEntry(index, entry);
            }
            index++;
        }
        if (stateMachine.getGeneration() != generation) {
            // After a restart, the other members' vote gates need the generation before any entry is applied.
            imageScheduler.requestImage(appliedIndex);
            generation = stateMachine.getGeneration();
        }
    }

    @Override
    public void onLeaderStart(long term) {
        // The only member of a group is elected while it is still being constructed.
        if (!mayLead.join()) {
            return;
        }
        runOnLoop(() -> {
            isLeader = true;
            leaderAddress = context.address();
            stateMachine.onLeaderStart(term);
        });
    }

    @Override
    public void onLeaderStop(Status status) {
        // JRaft also reports the end of a term in which this member was elected but committed nothing.
        if (isLeader) {
            runOnLoop(() -> {
                isLeader = false;
                leaderAddress = "";
                stateMachine.onLeaderStop();
            });
        }
    }

    @Override
    public void onStartFollowing(LeaderChangeContext change) {
        leaderAddress = change.getLeaderId().getEndpoint().toString();
    }

    @Override
    public void onStopFollowing(LeaderChangeContext change) {
        leaderAddress = "";
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        var image = new AtomicReference<FrozenImage>();
        runOnLoop(() -> image.set(stateMachine.freezeImage()));
        imageScheduler.writeImage(writer, Objects.requireNonNull(image.get()), done);
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        Path snapshot = Path.of(reader.getPath());
        try {
            Runnable initialInstaller = state.takeInitialImageInstaller();
            Runnable installer = initialInstaller != null ? initialInstaller : readImage(snapshot);
            long imageIndex = reader.load().getLastIncludedIndex();
            runOnLoop(() -> {
                appliedIndex = imageIndex;
                installer.run();
                generation = stateMachine.getGeneration();
            });
            imageScheduler.recordLoadedImage(imageIndex, Files.size(snapshot.resolve(ImageStore.IMAGE_FILE)));
            return true;
        } catch (IOException | RuntimeException | Error e) {
            context.onFatalError().accept(e);
            return false;
        }
    }

    private Runnable readImage(Path snapshot) throws IOException {
        try (InputStream input = ImageStore.openImage(snapshot)) {
            return stateMachine.readImage(input);
        }
    }

    @Override
    public void onError(RaftException error) {
        context.onFatalError().accept(error);
    }

    private void runOnLoop(LoopTask task) {
        startOnLoop(task).join();
    }

    /** After a task has failed, the state is unknown, and no later one runs. */
    private CompletableFuture<?> startOnLoop(LoopTask task) {
        var completion = new CompletableFuture<Boolean>();
        context.loop().execute(() -> {
            if (taskFailure != null) {
                completion.completeExceptionally(taskFailure);
                return;
            }
            try {
                task.runTask();
                completion.complete(true);
            } catch (IOException | RuntimeException | Error e) {
                taskFailure = e;
                context.onFatalError().accept(e);
                completion.completeExceptionally(e);
            }
        });
        return completion;
    }

    private interface LoopTask {
        void runTask() throws IOException;
    }
}
