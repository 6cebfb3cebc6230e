package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.client.CreateOptions;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.LeaseGrant;
import io.leasefs.simulator.FileModel.Segment;
import io.leasefs.testkit.SimulatedProcess;
import java.nio.ByteBuffer;

/** Records to one file after another: a new one, a closed one, or one that it takes over from another writer. */
final class WriterActor extends Actor {
    WriterActor(Workload workload, SimulatedClient node, SimulatedProcess process) {
        super(workload, node, process);
    }

    /** A capture time is a function of its offset, so that {@link ReplicaInspector} can check it. */
    static CaptureTime createCaptureTime(long offset) {
        return new CaptureTime(1000 * (offset + 1), offset % 2 == 0, offset % 3 == 0);
    }

    @Override
    void startJob() {
        String path = workload.drawFilePath(scheduler.drawChance(workload.getInterferenceProbability()));
        if (workload.isFileOpen(path) && scheduler.drawChance(0.8)) {
            recoverLease(path);
        } else if (scheduler.drawChance(0.6) && workload.getModel().getPaths().getEntry(path) > 0) {
            appendFile(path);
        } else {
            createFile(scheduler.drawChance(workload.getInterferenceProbability()) ? path : workload.drawNewFilePath());
        }
    }

    private void createFile(String path) {
        CreateOptions options = CreateOptions.DEFAULT
                .withCreateParents(scheduler.drawChance(0.9))
                .withOverwrite(scheduler.drawChance(0.3))
                .withPublishOnClose(scheduler.drawChance(0.1));
        callEdit(
                EditRequest.newBuilder()
                        .setCreate(CreateFile.newBuilder()
                                .setPath(path)
                                .setCreateParents(options.createParents())
                                .setOverwrite(options.overwrite())
                                .setPublishOnClose(options.publishOnClose())),
                () -> client.createFile(path, options),
                this::startRecording);
    }

    private void appendFile(String path) {
        callEdit(EditRequest.newBuilder().setAppendPath(path), () -> client.appendFile(path), this::startRecording);
    }

    private void recoverLease(String path) {
        long startNanos = scheduler.getNanoTime();
        callEdit(EditRequest.newBuilder().setRecoverPath(path), () -> client.recoverLease(path), (length, result) -> {
            // A successor may have appended meanwhile, so only what was visible before the call is a lower bound.
            workload.getFiles().recordLength(result.getRecovery().getFileId(), startNanos, length);
            appendFile(path);
        });
    }

    private void startRecording(AsyncWriter writer, EditResult result) {
        LeaseGrant grant = result.getLease();
        checkInvariant(
                writer.getFileId() == grant.getLease().getFileId() && writer.getPosition() == grant.getLength(),
                NamespaceChecker.NAME,
                "a writer of file %d starts at %d, unlike its grant",
                writer.getFileId(),
                writer.getPosition());
        Segment segment = workload.getFiles()
                .getFile(writer.getFileId())
                .getSegment(grant.getLease().getEpoch());
        new Recording(writer, segment).runStep();
    }

    private final class Recording {
        private final AsyncWriter writer;
        private final Segment segment;
        private final int maxWriteBytes = (int) scheduler.drawLogUniform(100, 200_000);
        private long remainingStepCount = scheduler.drawLogUniform(1, 400);
        private long offset;
        private boolean hasEnded;

        Recording(AsyncWriter writer, Segment segment) {
            this.writer = writer;
            this.segment = segment;
            offset = segment.startOffset;
        }

        void runStep() {
            if (hasEnded) {
                return;
            }
            int choice = scheduler.getRandom().nextInt(100);
            if (remainingStepCount-- == 0 || workload.isStopping()) {
                endRecording();
            } else if (choice < 40) {
                writeBytes(this::flushBytes);
            } else if (choice < 70) {
                writeBytes(this::continueLater);
            } else if (choice < 98) {
                flushBytes();
            } else {
                awaitCall("reserve", segment, writer.reserveChunks(), _ -> continueLater(), this::handleFailure);
            }
        }

        private void continueLater() {
            scheduleStep(this::runStep);
        }

        private void writeBytes(Runnable nextStep) {
            int length = workload.drawWriteLength(maxWriteBytes);
            byte[] bytes = segment.generateBytes(offset, length);
            if (scheduler.drawChance(0.2)) {
                writer.startPacket(createCaptureTime(offset));
            }
            offset += length;
            awaitCall("write", segment, writer.write(ByteBuffer.wrap(bytes)), _ -> nextStep.run(), this::handleFailure);
        }

        /** Half of the flushes stay pending while the recording goes on. */
        private void flushBytes() {
            long flushPoint = offset;
            boolean isAwaited = scheduler.drawChance(0.5);
            segment.flushPoints.add(flushPoint);
            awaitCall(
                    "flush",
                    segment,
                    writer.flush(),
                    length -> {
                        recordAcknowledgement(flushPoint, length);
                        if (isAwaited) {
                            continueLater();
                        }
                    },
                    this::handleFailure);
            if (!isAwaited) {
                continueLater();
            }
        }

        private void endRecording() {
            if (scheduler.drawChance(0.15)) {
                scheduler.writeTrace("CALL abort %s", segment);
                hasEnded = true;
                writer.abort();
                finishJob();
                return;
            }
            segment.flushPoints.add(offset);
            awaitCall(
                    "close",
                    segment,
                    writer.close(),
                    length -> {
                        recordAcknowledgement(offset, length);
                        checkInvariant(
                                segment.finalLength == length,
                                NamespaceChecker.NAME,
                                "close of %s returned %d, but the log has finalLength %d",
                                segment,
                                length,
                                segment.finalLength);
                        endJob();
                    },
                    this::handleFailure);
        }

        private void recordAcknowledgement(long flushPoint, long length) {
            checkInvariant(
                    length == flushPoint,
                    DurabilityChecker.NAME,
                    "a flush of %s at %d returned %d",
                    segment,
                    flushPoint,
                    length);
            workload.getFiles().recordAcknowledgement(segment, length);
        }

        private void handleFailure(ErrorCode code) {
            checkInvariant(
                    hasEnded
                            || code != ErrorCode.LEASE_LOST
                            || !workload.getModel().isLeaseValid(writer.getFileId(), segment.epoch),
                    "availability",
                    "the writer of %s reports a lost lease, which is valid",
                    segment);
            writer.abort();
            endJob();
        }

        private void endJob() {
            if (!hasEnded) {
                hasEnded = true;
                finishJob();
            }
        }
    }
}
