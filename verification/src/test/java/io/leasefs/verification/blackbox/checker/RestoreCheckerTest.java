package io.leasefs.verification.blackbox.checker;

import static io.leasefs.verification.blackbox.history.OperationType.BACKUP;
import static io.leasefs.verification.blackbox.history.OperationType.CLOSE;
import static io.leasefs.verification.blackbox.history.OperationType.FINAL_REPLICATION;
import static io.leasefs.verification.blackbox.history.OperationType.FINAL_TREE;
import static io.leasefs.verification.blackbox.history.OperationType.FLUSH;
import static io.leasefs.verification.blackbox.history.OperationType.MKDIR;
import static io.leasefs.verification.blackbox.history.OperationType.OPEN_APPEND;
import static io.leasefs.verification.blackbox.history.OperationType.OPEN_NEW;
import static io.leasefs.verification.blackbox.history.OperationType.READ;
import static io.leasefs.verification.blackbox.history.OperationType.RECOVER_LEASE;
import static io.leasefs.verification.blackbox.history.OperationType.RESTORED_READ;
import static io.leasefs.verification.blackbox.history.OperationType.SALVAGED_READ;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.verification.blackbox.checker.Violation.Kind;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Entry;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import io.leasefs.verification.blackbox.history.Response.Segment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test changes one valid history, in which writer 1 spans the backup and writer 2 follows it. */
class RestoreCheckerTest {
    private static final Response TIMEOUT = Response.ofError(Outcome.UNKNOWN, "timeout");
    private static final Segment FIRST_SEGMENT = new Segment(1, 0, 200);
    private static final Entry EARLY_DIRECTORY = new Entry("/a", true, 1);

    private final Map<Long, Operation> operationsByTime = new TreeMap<>();

    @BeforeEach
    void createValidHistory() {
        putTreeOperation(5, MKDIR, "/a", Response.OK);
        putFileOperation(10, OPEN_NEW, 1, 0, Response.OK);
        putFileOperation(20, FLUSH, 1, 100, Response.OK);
        putOperation(30, Request.forScope(BACKUP, ""), Response.OK);
        putTreeOperation(35, MKDIR, "/b", Response.OK);
        putFileOperation(40, FLUSH, 1, 200, Response.OK);
        putFileOperation(50, FLUSH, 1, 300, TIMEOUT);
        putFileOperation(60, RECOVER_LEASE, 0, 0, Response.ofLength(200, false));
        putFileOperation(70, OPEN_APPEND, 2, 0, Response.ofLength(200, false));
        putFileOperation(80, CLOSE, 2, 250, Response.OK);
        putRestoredContent(FIRST_SEGMENT);
        putFileOperation(110, FINAL_REPLICATION, 0, 0, Response.OK);
        putSalvagedContent(new Segment(2, 200, 250));
        putTreeOperation(130, FINAL_TREE, "", Response.ofEntries(List.of(EARLY_DIRECTORY)));
    }

    @Test
    void acceptsValidHistory() {
        assertThat(findViolationKinds()).isEmpty();
    }

    @Test
    void acceptsFlushThatARecoveryHasCutAfterTheBackup() {
        putRestoredContent(new Segment(1, 0, 300));
        assertThat(findViolationKinds()).isEmpty();
    }

    @Test
    void rejectsFlushThatARecoveryHasCutBeforeTheBackup() {
        operationsByTime.remove(30L);
        operationsByTime.remove(35L);
        putOperation(65, Request.forScope(BACKUP, ""), Response.OK);
        putRestoredContent(new Segment(1, 0, 300));
        assertThat(findViolationKinds()).containsExactly(Kind.MULTIPLE_WRITERS);
    }

    @Test
    void rejectsLeaseThatIsNotSalvaged() {
        operationsByTime.remove(120L);
        assertThat(findViolationKinds()).containsExactly(Kind.ACKNOWLEDGED_BYTES_LOST);
    }

    @Test
    void rejectsLossOfUnacknowledgedBytesThatAReaderHasSeen() {
        putFileOperation(80, CLOSE, 2, 250, TIMEOUT);
        operationsByTime.remove(120L);
        assertThat(findViolationKinds()).isEmpty();

        putFileOperation(90, READ, 0, 0, Response.ofSegments(List.of(FIRST_SEGMENT, new Segment(2, 200, 250))));
        assertThat(findViolationKinds()).containsExactly(Kind.ACKNOWLEDGED_BYTES_LOST);
    }

    @Test
    void rejectsBytesOfInterruptedLeaseOutsideItsFile() {
        putRestoredContent(new Segment(1, 0, 100));
        putSalvagedContent(new Segment(1, 100, 200), new Segment(2, 200, 250));
        assertThat(findViolationKinds()).containsExactly(Kind.ACKNOWLEDGED_BYTES_LOST);
    }

    @Test
    void rejectsTornRestoredFile() {
        putRestoredContent(new Segment(1, 0, 250));
        assertThat(findViolationKinds()).containsExactly(Kind.LENGTH_NOT_FLUSH_POINT);
    }

    @Test
    void rejectsInterruptedFileWithoutEndMark() {
        putFileOperation(
                100,
                RESTORED_READ,
                0,
                0,
                Response.ofSegments(List.of(FIRST_SEGMENT)).withEndUnproven(false));
        assertThat(findViolationKinds()).containsExactly(Kind.WRONG_END_MARK);
    }

    @Test
    void rejectsAbsentFileThatPrecedesTheBackup() {
        putFileOperation(100, RESTORED_READ, 0, 0, Response.ofError(Outcome.REJECTED, "NOT_FOUND"));
        assertThat(findViolationKinds()).contains(Kind.FILE_LOST);
    }

    @Test
    void rejectsFileThatStaysOpen() {
        putFileOperation(100, RESTORED_READ, 0, 0, TIMEOUT);
        assertThat(findViolationKinds()).containsExactly(Kind.NOT_RECOVERED);
    }

    @Test
    void rejectsCorruptSalvagedFile() {
        putFileOperation(120, SALVAGED_READ, 0, 0, Response.ofError(Outcome.CORRUPT, "wrong byte"));
        assertThat(findViolationKinds()).contains(Kind.CORRUPT_BYTES);
    }

    @Test
    void rejectsTreeThatDiffersFromTheBackup() {
        putTreeOperation(130, FINAL_TREE, "", Response.ofEntries(List.of()));
        assertThat(findViolationKinds()).containsExactly(Kind.NAMESPACE_NOT_LINEARIZABLE);

        putTreeOperation(130, FINAL_TREE, "", Response.ofEntries(List.of(EARLY_DIRECTORY, new Entry("/b", true, 2))));
        assertThat(findViolationKinds()).containsExactly(Kind.NAMESPACE_NOT_LINEARIZABLE);
    }

    private List<Kind> findViolationKinds() {
        return HistoryChecker.findViolations(List.copyOf(operationsByTime.values()), 0).stream()
                .map(Violation::kind)
                .toList();
    }

    private void putRestoredContent(Segment segment) {
        putFileOperation(
                100, RESTORED_READ, 0, 0, Response.ofSegments(List.of(segment)).withEndUnproven(true));
    }

    private void putSalvagedContent(Segment... segments) {
        putFileOperation(120, SALVAGED_READ, 0, 0, Response.ofSegments(List.of(segments)));
    }

    private void putFileOperation(long time, OperationType type, long writerId, long offset, Response response) {
        putOperation(time, Request.forWriter(type, "/file", writerId, offset), response);
    }

    private void putTreeOperation(long time, OperationType type, String path, Response response) {
        putOperation(time, Request.forPath(type, "/tree", path, ""), response);
    }

    private void putOperation(long time, Request request, Response response) {
        operationsByTime.put(time, new Operation(time, "client", time, time + 1, request, response));
    }
}
