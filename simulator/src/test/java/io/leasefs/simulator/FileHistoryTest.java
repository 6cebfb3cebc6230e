package io.leasefs.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.simulator.FileModel.Segment;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.Scheduler;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each checker rejects the history that it exists for. The writer flushed at 10, 20 and 30, and 20 is acknowledged. */
class FileHistoryTest {
    private static final long FILE_ID = 7;

    private final Scheduler scheduler = new Scheduler(1);
    private final FileHistory history = new FileHistory(scheduler);
    private Segment segment;

    @BeforeEach
    void recordFlushes() {
        history.recordGrant(FILE_ID, 1, 0);
        segment = history.getFile(FILE_ID).getSegment(1);
        segment.flushPoints.addAll(List.of(10L, 20L, 30L));
        scheduler.runFor(Duration.ofSeconds(1));
        history.recordAcknowledgement(segment, 20);
        scheduler.runFor(Duration.ofSeconds(1));
    }

    private static void assertViolates(String promise, ThrowingCallable event) {
        assertThatThrownBy(event).isInstanceOf(InvariantViolation.class).hasMessageStartingWith(promise);
    }

    @Test
    void rejectsRecoveryBelowAcknowledgedLength() {
        assertViolates("P1", () -> history.recordClose(FILE_ID, 10));
    }

    @Test
    void rejectsSecondWriterAndAcknowledgementBeyondRecovery() {
        assertViolates("P3", () -> history.recordGrant(FILE_ID, 3, 20));
        history.recordClose(FILE_ID, 20);
        assertViolates("P3", () -> history.recordAcknowledgement(segment, 30));
    }

    @Test
    void rejectsOldLengthOnlyIfTheReadBeganAfterTheAcknowledgement() {
        history.recordLength(FILE_ID, 0, 10);
        assertViolates("P4", () -> history.recordLength(FILE_ID, scheduler.getNanoTime(), 10));
    }

    @Test
    void rejectsRecoveryBelowWhatAReaderSaw() {
        history.recordLength(FILE_ID, scheduler.getNanoTime(), 30);
        assertViolates("P4", () -> history.recordClose(FILE_ID, 20));
    }

    @Test
    void rejectsTailOfEarlierLease() {
        history.recordClose(FILE_ID, 20);
        history.recordGrant(FILE_ID, 3, 20);
        history.recordBytes(FILE_ID, 0, segment.generateBytes(0, 20));
        assertViolates("P4", () -> history.recordBytes(FILE_ID, 0, segment.generateBytes(0, 30)));
    }

    @Test
    void rejectsLengthBetweenFlushPoints() {
        assertViolates("P5", () -> history.recordLength(FILE_ID, scheduler.getNanoTime(), 25));
        assertViolates("P5", () -> history.recordClose(FILE_ID, 25));
    }
}
