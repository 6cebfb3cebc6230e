package io.leasefs.verification.blackbox.checker;

import static io.leasefs.verification.blackbox.history.OperationType.CLOSE;
import static io.leasefs.verification.blackbox.history.OperationType.FINAL_READ;
import static io.leasefs.verification.blackbox.history.OperationType.FINAL_REPLICATION;
import static io.leasefs.verification.blackbox.history.OperationType.FLUSH;
import static io.leasefs.verification.blackbox.history.OperationType.FOLLOW;
import static io.leasefs.verification.blackbox.history.OperationType.FOLLOW_TO_END;
import static io.leasefs.verification.blackbox.history.OperationType.OPEN_APPEND;
import static io.leasefs.verification.blackbox.history.OperationType.OPEN_NEW;
import static io.leasefs.verification.blackbox.history.OperationType.READ;
import static io.leasefs.verification.blackbox.history.OperationType.RECOVER_LEASE;
import static io.leasefs.verification.blackbox.history.OperationType.STAT_FILE;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.verification.blackbox.checker.Violation.Kind;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import io.leasefs.verification.blackbox.history.Response.Segment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test changes one valid history, in which writer 2 takes a file over from writer 1. */
class FileCheckerTest {
    private static final Response TIMEOUT = Response.ofError(Outcome.UNKNOWN, "timeout");
    private static final Response LEASE_LOST = Response.ofError(Outcome.REJECTED, "LEASE_LOST");
    private static final Segment FIRST_SEGMENT = new Segment(1, 0, 200);

    private final Map<Long, Operation> operationsByTime = new TreeMap<>();

    @BeforeEach
    void createValidHistory() {
        putWrite(10, OPEN_NEW, 1, 0, Response.OK);
        putWrite(20, FLUSH, 1, 100, Response.OK);
        putRead(30, STAT_FILE, Response.ofLength(100, true));
        putWrite(40, FLUSH, 1, 200, TIMEOUT);
        putContent(50, READ, new Segment(1, 0, 100));
        putContent(60, FOLLOW, new Segment(1, 0, 150));
        putRead(70, RECOVER_LEASE, Response.ofLength(200, false));
        putWrite(80, FLUSH, 1, 300, LEASE_LOST);
        putWrite(90, OPEN_APPEND, 2, 0, Response.ofLength(200, false));
        putWrite(100, CLOSE, 2, 250, Response.OK);
        putFinalContent(FIRST_SEGMENT, new Segment(2, 200, 250));
        putRead(210, FINAL_REPLICATION, Response.OK);
    }

    @Test
    void acceptsValidHistory() {
        assertThat(findViolationKinds()).isEmpty();
    }

    @Test
    void acceptsLossOfUnacknowledgedClose() {
        putWrite(100, CLOSE, 2, 250, TIMEOUT);
        putFinalContent(FIRST_SEGMENT);
        assertThat(findViolationKinds()).isEmpty();
    }

    @Test
    void acceptsOpenFileAfterUnknownAppend() {
        putWrite(110, OPEN_APPEND, 3, 0, TIMEOUT);
        putRead(120, STAT_FILE, Response.ofLength(250, true));
        assertThat(findViolationKinds()).isEmpty();
    }

    @Test
    void rejectsLostAcknowledgedBytes() {
        putFinalContent(FIRST_SEGMENT);
        assertThat(findViolationKinds()).contains(Kind.ACKNOWLEDGED_BYTES_LOST);
    }

    @Test
    void rejectsLengthBelowAcknowledgedFlush() {
        putRead(30, STAT_FILE, Response.ofLength(0, true));
        assertThat(findViolationKinds()).containsExactly(Kind.LENGTH_NOT_LINEARIZABLE);
    }

    @Test
    void rejectsLengthBelowWhatAFollowerRead() {
        putRead(65, STAT_FILE, Response.ofLength(100, true));
        assertThat(findViolationKinds()).containsExactly(Kind.LENGTH_NOT_LINEARIZABLE);
    }

    @Test
    void rejectsLengthBetweenFlushPoints() {
        putContent(50, READ, new Segment(1, 0, 150));
        assertThat(findViolationKinds()).containsExactly(Kind.LENGTH_NOT_FLUSH_POINT);
    }

    @Test
    void rejectsBytesVisibleBeforeTheirFlush() {
        putContent(15, FOLLOW, new Segment(1, 0, 50));
        assertThat(findViolationKinds()).containsExactly(Kind.LENGTH_NOT_FLUSH_POINT);
    }

    @Test
    void rejectsRecoveryToAnOffsetThatIsNoFlushPoint() {
        putWrite(100, CLOSE, 2, 250, TIMEOUT);
        putFinalContent(FIRST_SEGMENT, new Segment(2, 200, 230));
        assertThat(findViolationKinds()).containsOnly(Kind.LENGTH_NOT_FLUSH_POINT);
    }

    @Test
    void rejectsVisibleBytesThatLaterChange() {
        putContent(95, FOLLOW, new Segment(1, 0, 220));
        assertThat(findViolationKinds()).contains(Kind.PREFIX_MISMATCH);
    }

    @Test
    void rejectsAcknowledgementOfFencedWriter() {
        putWrite(80, FLUSH, 1, 300, Response.OK);
        assertThat(findViolationKinds()).contains(Kind.MULTIPLE_WRITERS);
    }

    @Test
    void rejectsCloseOfFencedWriter() {
        putWrite(80, CLOSE, 1, 200, Response.OK);
        assertThat(findViolationKinds()).containsExactly(Kind.MULTIPLE_WRITERS);
    }

    @Test
    void rejectsVisibleBytesOfFencedWriter() {
        putWrite(90, OPEN_APPEND, 2, 0, TIMEOUT);
        operationsByTime.remove(100L);
        putFinalContent(new Segment(1, 0, 300));
        assertThat(findViolationKinds()).containsExactly(Kind.MULTIPLE_WRITERS);
    }

    @Test
    void rejectsFollowerThatEndsBeforeTheWriter() {
        putContent(35, FOLLOW_TO_END, new Segment(1, 0, 100));
        assertThat(findViolationKinds()).contains(Kind.MULTIPLE_WRITERS);
    }

    @Test
    void rejectsUndoneClose() {
        putRead(110, STAT_FILE, Response.ofLength(250, true));
        assertThat(findViolationKinds()).containsExactly(Kind.ENDED_LEASE_REPORTED_OPEN);
    }

    @Test
    void rejectsUndoneCreate() {
        putRead(30, STAT_FILE, Response.ofError(Outcome.REJECTED, "NOT_FOUND"));
        assertThat(findViolationKinds()).containsExactly(Kind.FILE_LOST);
    }

    @Test
    void rejectsCorruptBytes() {
        putRead(50, READ, Response.ofError(Outcome.CORRUPT, "wrong byte"));
        assertThat(findViolationKinds()).containsExactly(Kind.CORRUPT_BYTES);
    }

    @Test
    void rejectsFileThatStaysOpen() {
        putRead(200, FINAL_READ, TIMEOUT);
        assertThat(findViolationKinds()).containsExactly(Kind.NOT_RECOVERED);
    }

    @Test
    void rejectsFileThatStaysUnderReplicated() {
        putRead(210, FINAL_REPLICATION, TIMEOUT);
        assertThat(findViolationKinds()).containsExactly(Kind.NOT_RECOVERED);
    }

    @Test
    void rejectsStaleLengthWithoutOpenState() {
        putRead(110, OperationType.STAT_LENGTH, Response.ofLength(100, false));
        assertThat(findViolationKinds()).containsExactly(Kind.LENGTH_NOT_LINEARIZABLE);
    }

    @Test
    void rejectsLostTrashEntry() {
        putRead(110, OperationType.TRASH, Response.OK);
        putRead(120, OperationType.RESTORE, Response.ofError(Outcome.REJECTED, "NOT_FOUND"));
        assertThat(findViolationKinds()).containsExactly(Kind.FILE_LOST);
    }

    @Test
    void rejectsForbiddenCallThatIsNotDenied() {
        putRead(110, OperationType.FORBIDDEN_CALL, Response.ofError(Outcome.REJECTED, "UNAUTHENTICATED"));
        putRead(120, OperationType.FORBIDDEN_CALL, Response.OK);
        assertThat(findViolationKinds()).containsExactly(Kind.WRONG_ACCESS_DECISION);
    }

    @Test
    void rejectsDenialOfValidToken() {
        putRead(110, READ, Response.ofError(Outcome.REJECTED, "UNAUTHENTICATED"));
        assertThat(findViolationKinds()).containsExactly(Kind.WRONG_ACCESS_DECISION);
    }

    @Test
    void acceptsEndMarkOfRecoveryThatAnAppendKeeps() {
        putRead(30, STAT_FILE, Response.ofLength(100, true).withEndUnproven(false));
        putRead(75, STAT_FILE, Response.ofLength(200, false).withEndUnproven(true));
        putRead(110, STAT_FILE, Response.ofLength(250, false).withEndUnproven(true));
        assertThat(findViolationKinds()).isEmpty();
    }

    @Test
    void rejectsClearedEndMark() {
        putRead(75, STAT_FILE, Response.ofLength(200, false).withEndUnproven(true));
        putRead(110, STAT_FILE, Response.ofLength(250, false).withEndUnproven(false));
        assertThat(findViolationKinds()).containsOnly(Kind.WRONG_END_MARK);
    }

    @Test
    void rejectsEndMarkThatAppearsAfterAClose() {
        putRead(75, STAT_FILE, Response.ofLength(200, false).withEndUnproven(false));
        putRead(110, STAT_FILE, Response.ofLength(250, false).withEndUnproven(true));
        assertThat(findViolationKinds()).containsExactly(Kind.WRONG_END_MARK);
    }

    private List<Kind> findViolationKinds() {
        return HistoryChecker.findViolations(List.copyOf(operationsByTime.values()), 0).stream()
                .map(Violation::kind)
                .toList();
    }

    private void putFinalContent(Segment... segments) {
        putContent(200, FINAL_READ, segments);
    }

    private void putContent(long time, OperationType type, Segment... segments) {
        putRead(time, type, Response.ofSegments(List.of(segments)));
    }

    private void putRead(long time, OperationType type, Response response) {
        putWrite(time, type, 0, 0, response);
    }

    private void putWrite(long time, OperationType type, long writerId, long offset, Response response) {
        Request request = Request.forWriter(type, "/file", writerId, offset);
        operationsByTime.put(time, new Operation(time, "client", time, time + 1, request, response));
    }
}
