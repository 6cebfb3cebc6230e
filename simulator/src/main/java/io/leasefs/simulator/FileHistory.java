package io.leasefs.simulator;

import io.leasefs.simulator.FileModel.Segment;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Passes the events of all files to the checkers of P1, P3, P4 and P5, and then records them in the models. */
final class FileHistory {
    private final Scheduler scheduler;
    private final Map<Long, FileModel> filesById = new HashMap<>();
    private final List<FileChecker> checkers = new ArrayList<>(List.of(
            new DurabilityChecker(), new SingleWriterChecker(), new VisiblePrefixChecker(), new FlushPointChecker()));

    FileHistory(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void addChecker(FileChecker checker) {
        checkers.add(checker);
    }

    FileModel getFile(long fileId) {
        FileModel file = filesById.get(fileId);
        if (file == null) {
            throw new InvariantViolation(NamespaceChecker.NAME, "no committed edit created file " + fileId);
        }
        return file;
    }

    void recordGrant(long fileId, long epoch, long startOffset) {
        FileModel file = filesById.computeIfAbsent(fileId, FileModel::new);
        checkers.forEach(checker -> checker.checkGrant(file, epoch, startOffset));
        file.addSegment(epoch, startOffset);
    }

    void recordClose(long fileId, long length) {
        Segment segment = getFile(fileId).getSegments().getLast();
        checkers.forEach(checker -> checker.checkClose(segment, length));
        segment.finalLength = length;
        segment.getFile().raiseVisibleLength(scheduler.getNanoTime(), length);
    }

    void recordAcknowledgement(Segment segment, long length) {
        checkers.forEach(checker -> checker.checkAcknowledgement(segment, length));
        segment.acknowledgedLength = Math.max(segment.acknowledgedLength, length);
        segment.getFile().raiseVisibleLength(scheduler.getNanoTime(), length);
    }

    /** A head would show a committed flush point to any reader, so it counts as visible even if no reader asks. */
    void recordCommit(long fileId, long epoch, long flushPoint) {
        Segment segment = getFile(fileId).getSegment(epoch);
        if (segment.finalLength == FileModel.NOT_CLOSED) {
            segment.getFile().raiseVisibleLength(scheduler.getNanoTime(), flushPoint);
        }
    }

    void recordLength(long fileId, long startNanos, long length) {
        FileModel file = getFile(fileId);
        checkers.forEach(checker -> checker.checkLength(file, startNanos, length));
        file.raiseVisibleLength(scheduler.getNanoTime(), length);
    }

    void recordBytes(long fileId, long offset, byte[] bytes) {
        FileModel file = getFile(fileId);
        checkers.forEach(checker -> checker.checkBytes(file, offset, bytes));
        if (bytes.length > 0) {
            file.raiseVisibleLength(scheduler.getNanoTime(), offset + bytes.length);
        }
    }
}
