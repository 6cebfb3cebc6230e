package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.read.ReadCursor;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.testkit.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Opens files, preferably open ones, and polls their length, follows them, or reads at random offsets or in sequence. */
final class ReaderActor extends Actor {
    private static final int MAX_READ_BYTES = 150_000;

    ReaderActor(Workload workload, SimulatedClient node, SimulatedProcess process) {
        super(workload, node, process);
    }

    @Override
    void startJob() {
        String path = workload.drawFilePath(scheduler.drawChance(0.8));
        long startNanos = scheduler.getNanoTime();
        NamespaceChecker checker = workload.getNamespaceChecker();
        int versionIndex = checker.beginRead();
        awaitCall(
                "open",
                path,
                scheduler.drawChance(0.2) ? client.openPrefix(path) : client.openFile(path),
                reader -> {
                    checker.checkRead(
                            versionIndex,
                            "open of " + path + " as file " + reader.getFileId(),
                            version -> version.paths().getEntry(path) == reader.getFileId());
                    workload.getFiles()
                            .recordLength(
                                    reader.getFileId(),
                                    reader.isLengthLowerBound() ? 0 : startNanos,
                                    reader.getLength());
                    new Reading(reader).runStep();
                },
                code -> {
                    checker.checkFailedRead(versionIndex, path, code);
                    finishJob();
                });
    }

    private final class Reading {
        private final AsyncReader reader;
        private final long fileId;
        private final String subject;
        private int stepVersionIndex;
        private long remainingStepCount = scheduler.drawLogUniform(1, 60);

        Reading(AsyncReader reader) {
            this.reader = reader;
            fileId = reader.getFileId();
            subject = "file " + fileId;
        }

        void runStep() {
            stepVersionIndex = workload.getModel().getVersions().size() - 1;
            int choice = scheduler.getRandom().nextInt(100);
            if (remainingStepCount-- == 0 || workload.isStopping() || (!reader.isFileOpen() && choice % 4 == 0)) {
                endReading();
            } else if (choice < 45) {
                refreshLength();
            } else if (choice < 75) {
                followFile();
            } else if (choice < 95) {
                readRange(drawOffset(), (int) scheduler.drawLogUniform(1, MAX_READ_BYTES));
            } else {
                readSequentially(reader.createCursor(drawOffset(), true), 4);
            }
        }

        private long drawOffset() {
            return scheduler.getRandom().nextLong(reader.getLength() + 1);
        }

        private void refreshLength() {
            long startNanos = scheduler.getNanoTime();
            long previousLength = reader.getLength();
            awaitCall(
                    "refresh",
                    subject,
                    reader.refreshLength(),
                    length -> {
                        workload.getFiles().recordLength(fileId, startNanos, length);
                        readNewBytes(previousLength, length);
                    },
                    this::handleFailure);
        }

        /** Most waits are cancelled after a while. The others must end by themselves, at the latest with the file. */
        private void followFile() {
            long offset = reader.getLength();
            long startNanos = scheduler.getNanoTime();
            CompletableFuture<Long> wait = reader.waitForData(offset);
            if (scheduler.drawChance(0.7)) {
                scheduleTask(scheduler.drawLogUniform(10_000_000, 3_000_000_000L), () -> wait.cancel(false));
            }
            awaitCall(
                    "follow",
                    subject,
                    wait,
                    length -> {
                        // A length above the offset need not be the latest. An end of file must have been.
                        workload.getFiles().recordLength(fileId, length > offset ? 0 : startNanos, length);
                        checkInvariant(
                                length > offset
                                        || workload.getFiles().getFile(fileId).wasClosedAt(length),
                                VisiblePrefixChecker.NAME,
                                "a follower saw the end of %s at %d, where it was never closed",
                                subject,
                                length);
                        readNewBytes(offset, length);
                    },
                    this::handleFailure);
        }

        private void readNewBytes(long previousLength, long length) {
            long offset = Math.max(previousLength, length - MAX_READ_BYTES);
            if (offset < length) {
                readRange(offset, (int) (length - offset));
            } else {
                scheduleStep(this::runStep);
            }
        }

        private void readRange(long offset, int length) {
            long minByteCount = Math.min(length, reader.getLength() - offset);
            var bytes = new byte[length];
            awaitCall(
                    "read",
                    subject,
                    reader.read(offset, ByteBuffer.wrap(bytes)),
                    result -> {
                        int byteCount = Math.max(0, result);
                        checkInvariant(
                                byteCount >= minByteCount,
                                VisiblePrefixChecker.NAME,
                                "a read of %s at %d returned %d bytes, expected %d",
                                subject,
                                offset,
                                byteCount,
                                minByteCount);
                        workload.getFiles().recordBytes(fileId, offset, Arrays.copyOf(bytes, byteCount));
                        scheduleStep(this::runStep);
                    },
                    this::handleFailure);
        }

        private void readSequentially(ReadCursor cursor, int remainingRequestCount) {
            long offset = cursor.getPosition();
            ByteBuffer target = ByteBuffer.allocate(MAX_READ_BYTES / 4);
            cursor.copyBytes(target);
            workload.getFiles().recordBytes(fileId, offset, Arrays.copyOf(target.array(), target.position()));
            if (remainingRequestCount == 0 || cursor.getPosition() >= reader.getLength()) {
                cursor.close();
                scheduleStep(this::runStep);
                return;
            }
            awaitCall(
                    "read ahead",
                    subject,
                    cursor.requestBytes(target.capacity()),
                    _ -> readSequentially(cursor, remainingRequestCount - 1),
                    code -> {
                        cursor.close();
                        handleFailure(code);
                    });
        }

        private void handleFailure(ErrorCode code) {
            checkInvariant(
                    !NamespaceChecker.NAMESPACE_ERRORS.contains(code) || wasFileDeleted(),
                    NamespaceChecker.NAME,
                    "a reader got %s, but %s exists",
                    code,
                    subject);
            endReading();
        }

        /** Returns whether the file was absent at some time during the current step. It may have been restored since. */
        private boolean wasFileDeleted() {
            return workload.getModel().getVersions().stream()
                    .skip(stepVersionIndex)
                    .anyMatch(version -> !version.paths().containsFile(fileId));
        }

        private void endReading() {
            reader.close();
            finishJob();
        }
    }
}
