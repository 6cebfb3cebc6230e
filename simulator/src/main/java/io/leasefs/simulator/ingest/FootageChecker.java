package io.leasefs.simulator.ingest;

import io.leasefs.client.FileStatus;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.testkit.InvariantViolation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Compares the frames in one feed's files with those that its camera has sent, and with the losses that the faults permit. */
final class FootageChecker {
    private static final Duration MAX_FAILOVER_LOSS = Duration.ofSeconds(5);

    /** Beside the duration of a fault, the frames that its moves may store a second time. */
    private static final Duration MAX_OVERLAP_PER_FAULT = Duration.ofSeconds(20);

    private record PermittedLoss(int faultFrameNumber, int maxFrameCount) {}

    private final SimulatedCluster cluster;
    private final String directory;
    private final SimulatedCamera camera;
    private final List<PermittedLoss> permittedLosses = new ArrayList<>();
    private int startFrameNumber;
    private int endFrameNumber;
    private int maxRepeatedCount = countFrames(MAX_OVERLAP_PER_FAULT);

    FootageChecker(SimulatedCluster cluster, String directory, SimulatedCamera camera) {
        this.cluster = cluster;
        this.directory = directory;
        this.camera = camera;
    }

    void markStart() {
        startFrameNumber = getFrameNumber();
    }

    void markEnd() {
        endFrameNumber = getFrameNumber();
    }

    /** Records that the feed's only receiver fails now, followed by {@code failoverCount} failovers. */
    void permitLoss(int failoverCount) {
        permittedLosses.add(new PermittedLoss(
                getFrameNumber(), failoverCount * (countFrames(MAX_FAILOVER_LOSS) + camera.groupFrameCount)));
    }

    void permitRepetition(Duration faultDuration) {
        maxRepeatedCount += countFrames(MAX_OVERLAP_PER_FAULT.plus(faultDuration.multipliedBy(2)));
    }

    void checkFootage(SimulatedClient reader) throws LeaseFsException {
        var storedFrames = new BitSet();
        int storedCount = 0;
        for (FileStatus day : cluster.waitForResult(reader.getAsyncClient().listDirectory(directory))) {
            for (FileStatus file : cluster.waitForResult(reader.getAsyncClient().listDirectory(day.path()))) {
                List<Integer> frames = SimulatedCamera.listFrameNumbers(reader.readFile(file.path()));
                checkFile(file.path(), frames);
                frames.forEach(storedFrames::set);
                storedCount += frames.size();
            }
        }
        for (int first = storedFrames.nextClearBit(startFrameNumber); first < endFrameNumber; ) {
            int end = storedFrames.nextSetBit(first) < 0 ? endFrameNumber : storedFrames.nextSetBit(first);
            checkLoss(first, end);
            first = storedFrames.nextClearBit(end);
        }
        int repeatedCount = storedCount - storedFrames.cardinality();
        if (repeatedCount > maxRepeatedCount) {
            throw new InvariantViolation(
                    "ingest-repetition",
                    "%s repeats %d frames, expected at most %d".formatted(directory, repeatedCount, maxRepeatedCount));
        }
    }

    private void checkFile(String path, List<Integer> frames) {
        boolean isPlayable =
                path.endsWith(".ts") && !frames.isEmpty() && frames.getFirst() % camera.groupFrameCount == 0;
        for (int index = 1; isPlayable && index < frames.size(); index++) {
            int nextNumber = frames.get(index - 1) + 1;
            isPlayable = frames.get(index) >= nextNumber
                    && frames.get(index) <= camera.droppedFrames.nextClearBit(nextNumber);
        }
        if (!isPlayable) {
            throw new InvariantViolation("ingest-playable", "%s has the frames %s".formatted(path, frames));
        }
    }

    private void checkLoss(int firstFrameNumber, int lossEndFrameNumber) {
        int frameCount = lossEndFrameNumber - firstFrameNumber;
        if (permittedLosses.stream()
                .noneMatch(loss -> frameCount <= loss.maxFrameCount()
                        && Math.abs(firstFrameNumber - loss.faultFrameNumber()) <= loss.maxFrameCount())) {
            throw new InvariantViolation(
                    "ingest-frame-loss",
                    "%s lacks %d frames from %d on, and the permitted losses are %s"
                            .formatted(directory, frameCount, firstFrameNumber, permittedLosses));
        }
    }

    private int getFrameNumber() {
        return SimulatedCamera.getFrameNumber(cluster.getScheduler().getNanoTime());
    }

    private static int countFrames(Duration duration) {
        return SimulatedCamera.getFrameNumber(duration.toNanos());
    }
}
