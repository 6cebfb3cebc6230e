package io.leasefs.benchmarks.feed;

import com.google.common.base.Throwables;
import io.leasefs.benchmarks.measurement.WaitCause;
import io.leasefs.benchmarks.measurement.WaitRecorder;
import io.leasefs.benchmarks.store.FeedStore.Client;
import io.leasefs.benchmarks.store.FeedStore.Writer;
import io.leasefs.client.write.FlushPhase;
import io.leasefs.client.write.FlushTrace;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One recorder, confined to its event loop. It has one flush outstanding, on every store alike. The schedule does not
 * depend on completions: after a stall the overdue flushes follow back to back, each timed from when it was due.
 */
final class Feed {
    private final EventLoop loop;
    private final Client client;
    private final Workload workload;
    private final int index;
    private final int flushSizeBytes;
    private final WaitRecorder recorder;
    private final List<FeedFile> files;
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
    private long originNanos;
    private long dueNanos;

    /** When the previous flush ended, when the pending one started, and when the close and the create of its roll-over ended. */
    private long previousEndNanos = Long.MIN_VALUE;

    private long startNanos;
    private long closeEndNanos;
    private long createEndNanos;
    private int pacedWriteCount;
    private int fileIndex;
    private int requestedFileCount;
    private boolean stopped;
    private @Nullable String failure;

    Feed(EventLoop loop, Client client, Workload workload, int index, String directory, WaitRecorder recorder) {
        this.loop = loop;
        this.client = client;
        this.workload = workload;
        this.index = index;
        this.recorder = recorder;
        flushSizeBytes = workload.getFlushSizeBytes(index);
        dueNanos = workload.getFirstDueNanos(index);
        files = IntStream.rangeClosed(0, workload.rollOvers().size())
                .mapToObj(number -> new FeedFile(directory + "/feed-" + index + "." + number))
                .toList();
    }

    EventLoop getLoop() {
        return loop;
    }

    int getIndex() {
        return index;
    }

    List<FeedFile> getFiles() {
        return files;
    }

    /** Creates and prefills the first file. */
    CompletableFuture<?> prepareFile(long chunkSizeBytes) {
        int prefillBytes = workload.getPrefillBytes(index, chunkSizeBytes);
        CompletableFuture<Writer> created = createFile(0);
        return prefillBytes == 0 ? created : created.thenCompose(_ -> flushBytes(files.getFirst(), prefillBytes));
    }

    /** Records until the workload's end. The future completes once the files are closed, or the feed has failed. */
    CompletableFuture<?> startRecording(long originNanos) {
        this.originNanos = originNanos;
        scheduleFlush();
        return finished;
    }

    /** Ends the feed. Each flush that has not completed is recorded as having waited until now. */
    Result stopRecording() {
        stopped = true;
        long incompleteFlushCount = 0;
        for (;
                dueNanos < workload.duration().toNanos();
                dueNanos += workload.flushInterval().toNanos()) {
            recorder.recordFlush(dueNanos, Math.max(dueNanos, getElapsedNanos()));
            incompleteFlushCount += dueNanos >= 0 ? 1 : 0;
        }
        if (!finished.isDone()) {
            failure = files.get(fileIndex).path + ": a call was still outstanding after --drain-timeout";
        }
        for (FeedFile file : files) {
            file.created.cancel(false);
            file.closed.cancel(false);
        }
        return new Result(incompleteFlushCount, failure);
    }

    record Result(long incompleteFlushCount, @Nullable String failure) {}

    private void scheduleFlush() {
        if (dueNanos < workload.duration().toNanos()) {
            // A roll-over and all bytes of its flush are due at once, so that pacing does not hide its duration.
            int remainingWriteCount = isRollOverDue(dueNanos) ? 0 : workload.writesPerFlush() - 1 - pacedWriteCount;
            long writeNanos =
                    dueNanos - remainingWriteCount * workload.flushInterval().toNanos() / workload.writesPerFlush();
            boolean isPacedWrite = remainingWriteCount > 0 && getElapsedNanos() < dueNanos;
            loop.schedule(
                    Math.max(0, writeNanos - getElapsedNanos()),
                    isPacedWrite ? this::startPacedWrite : this::startFlush);
            return;
        }
        // Closing at once would add a synchronized close of all files to the last measured flushes of the other feeds.
        long closeNanos = workload.duration().plus(workload.flushInterval()).toNanos();
        loop.schedule(Math.max(0, closeNanos - getElapsedNanos()), this::closeRemainingFiles);
    }

    private void closeRemainingFiles() {
        List<FeedFile> requestedFiles = files.subList(0, requestedFileCount);
        requestedFiles.subList(fileIndex, requestedFileCount).forEach(this::closeFile);
        CompletableFuture.allOf(requestedFiles.stream().map(file -> file.closed).toArray(CompletableFuture[]::new))
                .thenRun(() -> finished.complete(true));
    }

    private void startPacedWrite() {
        if (stopped) {
            return;
        }
        pacedWriteCount++;
        FeedFile file = files.get(fileIndex);
        long endOffset = file.sentLength + getPacedWriteBytes();
        file.sentLength = endOffset;
        file.created.resultNow().appendBytes(getPacedWriteBytes(), false).whenComplete((_, error) -> {
            if (error == null) {
                scheduleFlush();
            } else {
                failFeed(file, error);
            }
        });
    }

    private int getPacedWriteBytes() {
        return flushSizeBytes / workload.writesPerFlush();
    }

    private void startFlush() {
        if (stopped) {
            return;
        }
        int remainingBytes = flushSizeBytes - pacedWriteCount * getPacedWriteBytes();
        pacedWriteCount = 0;
        startNanos = getElapsedNanos();
        closeEndNanos = startNanos;
        createEndNanos = startNanos;
        CompletableFuture<?> flush = isRollOverDue(dueNanos)
                ? switchFile().thenCompose(_ -> {
                    createEndNanos = getElapsedNanos();
                    return flushBytes(files.get(fileIndex), remainingBytes);
                })
                : flushBytes(files.get(fileIndex), remainingBytes);
        flush.whenComplete((_, error) -> completeFlush(error));
    }

    private void completeFlush(@Nullable Throwable error) {
        if (error != null) {
            failFeed(files.get(fileIndex), error);
        }
        if (stopped) {
            return;
        }
        long endNanos = Math.max(dueNanos, getElapsedNanos());
        recorder.recordFlush(dueNanos, endNanos, describeWait(endNanos));
        previousEndNanos = endNanos;
        if (dueNanos >= 0 && workload.isFollowed(index)) {
            FeedFile file = files.get(fileIndex);
            file.acknowledgementNanosByOffset.put(file.acknowledgedLength, System.nanoTime());
        }
        if (fileIndex + 1 < files.size()
                && isOpenedAhead(fileIndex + 1)
                && dueNanos >= workload.rollOvers().get(fileIndex).getOpenNanos(index)) {
            createFile(fileIndex + 1);
        }
        dueNanos += workload.flushInterval().toNanos();
        scheduleFlush();
    }

    /** Adds the phases before the call to those of the store. The generator's is the rest: a late timer, and the last write. */
    private WaitCause describeWait(long endNanos) {
        FlushTrace trace =
                files.get(fileIndex).created.resultNow().getLastFlushTrace().orElse(null);
        if (trace == null) {
            return WaitCause.UNKNOWN;
        }
        var nanosByPhase = new LinkedHashMap<String, Long>();
        nanosByPhase.put("previous_flush", Math.max(dueNanos, previousEndNanos) - dueNanos);
        nanosByPhase.put("close_file", closeEndNanos - startNanos);
        nanosByPhase.put("create_file", createEndNanos - closeEndNanos);
        for (FlushPhase phase : FlushPhase.values()) {
            nanosByPhase.put(phase.getLabel(), trace.getNanos(phase));
        }
        nanosByPhase.put(
                "generator",
                endNanos - dueNanos - nanosByPhase.values().stream().reduce(0L, Long::sum));
        nanosByPhase.values().removeIf(nanos -> nanos <= 0);
        return new WaitCause(index, nanosByPhase, trace.getSlowestServer());
    }

    private boolean isRollOverDue(long timeNanos) {
        return fileIndex < workload.rollOvers().size()
                && timeNanos >= workload.rollOvers().get(fileIndex).time().toNanos();
    }

    private boolean isOpenedAhead(int number) {
        return number == 0 || !workload.rollOvers().get(number - 1).isInline();
    }

    private CompletableFuture<Writer> switchFile() {
        FeedFile previous = files.get(fileIndex++);
        closeFile(previous);
        return isOpenedAhead(fileIndex)
                ? createFile(fileIndex)
                : previous.closed.thenCompose(_ -> {
                    closeEndNanos = getElapsedNanos();
                    return createFile(fileIndex);
                });
    }

    /** Creates a file, unless it has been requested already. */
    private CompletableFuture<Writer> createFile(int number) {
        FeedFile file = files.get(number);
        if (number == requestedFileCount) {
            requestedFileCount++;
            client.createFile(file.path, isOpenedAhead(number)).whenComplete((writer, error) -> {
                if (error == null) {
                    file.created.complete(writer);
                } else {
                    failFeed(file, error);
                    file.created.completeExceptionally(error);
                }
            });
        }
        return file.created;
    }

    private CompletableFuture<?> flushBytes(FeedFile file, int lengthBytes) {
        long endOffset = file.sentLength + lengthBytes;
        file.sentLength = endOffset;
        return file.created
                .resultNow()
                .appendBytes(lengthBytes, true)
                .thenRun(() -> file.acknowledgedLength = endOffset);
    }

    private void closeFile(FeedFile file) {
        file.created.thenCompose(Writer::closeFile).whenComplete((_, error) -> {
            if (error == null) {
                file.closed.complete(true);
            } else {
                failFeed(file, error);
            }
        });
    }

    private void failFeed(FeedFile file, Throwable error) {
        if (!stopped) {
            stopped = true;
            failure = file.path + ": " + Throwables.getRootCause(error);
            finished.complete(false);
        }
    }

    private long getElapsedNanos() {
        return loop.getNanoTime() - originNanos;
    }
}
