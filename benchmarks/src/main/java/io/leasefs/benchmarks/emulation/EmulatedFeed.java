package io.leasefs.benchmarks.emulation;

import static java.util.Objects.requireNonNull;

import io.leasefs.benchmarks.emulation.FeedProgress.Step;
import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataRequest;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A series of files in one directory. It reports its steps after an event to {@link FeedProgress}. Confined to its server's loop. */
final class EmulatedFeed {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EmulatedIngestServer server;
    private final String directory;
    private final Set<Step> awaitedSteps = EnumSet.noneOf(Step.class);
    private int fileCount;
    private @Nullable EmulatedStream stream;

    EmulatedFeed(EmulatedIngestServer server, int feedIndex) {
        this.server = server;
        directory = "/feeds/camera-" + feedIndex;
    }

    void writeFlush() {
        if (stream != null) {
            stream.writeFlush();
        }
    }

    /** Starts the first file, whose first chunk has a random capacity. */
    void startFeed() {
        awaitSteps(Step.FLUSHED, Step.SETTLED);
        createFile(server.loop.getRandom().nextLong(EmulatedChunkServer.CHUNK_BYTES));
    }

    /** Closes the file and starts the next one, both at once. */
    void rollOver() {
        awaitSteps(Step.values());
        takeStream().closeFile(() -> finishStep(Step.CLOSED));
        createFile(EmulatedChunkServer.CHUNK_BYTES);
    }

    /** Leaves the file as a crash does, and then recovers its lease and starts the next one, as the server that takes over does. */
    void crashAndTakeOver() {
        awaitSteps(Step.values());
        EmulatedStream crashedStream = takeStream();
        crashedStream.stopStream();
        handleResult(
                server.client.applyEdit(EditRequest.newBuilder().setRecoverPath(crashedStream.path)),
                _ -> pollUntilClosed(crashedStream));
        createFile(EmulatedChunkServer.CHUNK_BYTES);
    }

    /** Notices the stopped chunk servers, which a writer does at its next flush. */
    void checkPipelines() {
        awaitSteps(Step.FLUSHED, Step.SETTLED);
        if (stream == null || !stream.retireBrokenChunks()) {
            finishStep(Step.FLUSHED);
            finishStep(Step.SETTLED);
        }
    }

    private EmulatedStream takeStream() {
        EmulatedStream currentStream = requireNonNull(stream, "the feed has no open file");
        stream = null;
        return currentStream;
    }

    private void createFile(long firstCapacityBytes) {
        String path = directory + "/" + fileCount++ + ".ts";
        CreateFile.Builder create = CreateFile.newBuilder().setPath(path).setCreateParents(true);
        handleResult(
                server.client.applyEdit(MetadataRequest.newBuilder()
                        .setEdit(EditRequest.newBuilder().setCreate(create))
                        .setFirstAllocation(AllocatePipeline.getDefaultInstance())
                        .build()),
                outcome -> startStream(outcome, path, firstCapacityBytes));
    }

    private void startStream(MetadataClient.EditOutcome outcome, String path, long firstCapacityBytes) {
        FileLease lease = outcome.result().getLease().getLease();
        FeedEdit.Builder join = FeedEdit.newBuilder().setName(directory).setJoinFileId(lease.getFileId());
        handleResult(server.client.applyEdit(EditRequest.newBuilder().setFeed(join)), _ -> {});
        stream = new EmulatedStream(server, outcome.session(), lease, path, firstCapacityBytes, this::checkSteps);
        stream.useFirstPipeline(outcome.firstPipeline());
        stream.writeFlush();
    }

    private void checkSteps(EmulatedStream changedStream) {
        if (!awaitedSteps.isEmpty() && changedStream.equals(stream) && !changedStream.isFlushPending()) {
            finishStep(Step.FLUSHED);
            if (changedStream.isSettled()) {
                finishStep(Step.SETTLED);
            }
        }
    }

    private void pollUntilClosed(EmulatedStream crashedStream) {
        handleResult(
                server.client.callLeader(MetadataRequest.newBuilder().setStatPath(crashedStream.path)), response -> {
                    long length = response.getStatus().getLength();
                    if (response.getStatus().getIsOpen()) {
                        server.loop.schedule(POLL_INTERVAL_NANOS, () -> pollUntilClosed(crashedStream));
                    } else if (length == crashedStream.getFlushedLength()) {
                        finishStep(Step.CLOSED);
                    } else {
                        server.progress.recordError(
                                crashedStream.path,
                                new IOException("the recovered length is %d, expected %d"
                                        .formatted(length, crashedStream.getFlushedLength())));
                    }
                });
    }

    private void awaitSteps(Step... steps) {
        for (Step step : steps) {
            if (awaitedSteps.add(step)) {
                server.progress.expectStep();
            }
        }
    }

    private void finishStep(Step step) {
        if (awaitedSteps.remove(step)) {
            server.progress.recordStep(step);
        }
    }

    private <T> void handleResult(CompletableFuture<T> future, Consumer<T> valueHandler) {
        future.whenComplete((value, error) -> {
            if (error == null) {
                valueHandler.accept(value);
            } else {
                server.progress.recordError(directory, error);
            }
        });
    }
}
