package io.leasefs.verification.blackbox.checker;

import static io.leasefs.verification.blackbox.history.OperationType.CREATE;
import static io.leasefs.verification.blackbox.history.OperationType.CREATE_OVERWRITE;
import static io.leasefs.verification.blackbox.history.OperationType.DELETE;
import static io.leasefs.verification.blackbox.history.OperationType.DELETE_RECURSIVE;
import static io.leasefs.verification.blackbox.history.OperationType.FINAL_TREE;
import static io.leasefs.verification.blackbox.history.OperationType.LIST;
import static io.leasefs.verification.blackbox.history.OperationType.MKDIR;
import static io.leasefs.verification.blackbox.history.OperationType.MKDIR_WITH_PARENTS;
import static io.leasefs.verification.blackbox.history.OperationType.RENAME;
import static io.leasefs.verification.blackbox.history.OperationType.RENAME_OVERWRITE;
import static io.leasefs.verification.blackbox.history.OperationType.STAT;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.verification.blackbox.checker.Violation.Kind;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Entry;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NamespaceCheckerTest {
    private static final Response TIMEOUT = Response.ofError(Outcome.UNKNOWN, "timeout");
    private static final Response NOT_FOUND = Response.ofError(Outcome.REJECTED, "NOT_FOUND");
    private static final Response ALREADY_EXISTS = Response.ofError(Outcome.REJECTED, "ALREADY_EXISTS");

    private final List<Operation> history = new ArrayList<>();

    @Test
    void acceptsSequentialEditsOfATree() {
        addOperation(0, 1, MKDIR_WITH_PARENTS, "/a/a", Response.OK);
        addOperation(2, 3, CREATE, "/a/b", createFileResponse("/a/b", 7));
        addOperation(4, 5, DELETE, "/a", Response.ofError(Outcome.REJECTED, "DIRECTORY_NOT_EMPTY"));
        addOperation(6, 7, RENAME, "/a /b", Response.OK);
        addOperation(8, 9, STAT, "/b/b", createFileResponse("/b/b", 7));
        addOperation(10, 11, CREATE_OVERWRITE, "/c", createFileResponse("/c", 8));
        addOperation(12, 13, RENAME_OVERWRITE, "/b/b /c", Response.OK);
        addOperation(14, 15, DELETE_RECURSIVE, "/b", Response.OK);
        addOperation(16, 17, FINAL_TREE, "", createFileResponse("/c", 7));
        assertThat(HistoryChecker.findViolations(history, 0)).isEmpty();
    }

    @Test
    void acceptsConcurrentOperationsInEitherOrder() {
        addOperation(0, 10, CREATE, "/a", ALREADY_EXISTS);
        addOperation(1, 9, CREATE, "/a", createFileResponse("/a", 7));
        addOperation(2, 8, STAT, "/a", NOT_FOUND);
        assertLinearizable(true);
    }

    @Test
    void acceptsUnknownEditThatTakesEffectLateOrNever() {
        addOperation(0, 1, CREATE, "/a", TIMEOUT);
        addOperation(0, 1, MKDIR, "/b", TIMEOUT);
        addOperation(2, 3, STAT, "/a", NOT_FOUND);
        addOperation(4, 5, LIST, "", createFileResponse("/a", 7));
        assertLinearizable(true);
    }

    @Test
    void rejectsUnknownEditThatTakesEffectTwice() {
        addOperation(0, 1, CREATE, "/a", TIMEOUT);
        addOperation(2, 3, DELETE, "/a", Response.OK);
        addOperation(4, 5, STAT, "/a", createFileResponse("/a", 7));
        assertLinearizable(false);
    }

    @Test
    void rejectsUnknownEditThatTakesEffectBeforeItsInvocation() {
        addOperation(0, 1, STAT, "/a", createFileResponse("/a", 7));
        addOperation(2, 3, CREATE, "/a", TIMEOUT);
        assertLinearizable(false);
    }

    @Test
    void rejectsStaleRead() {
        addOperation(0, 1, MKDIR, "/a", Response.OK);
        addOperation(2, 3, STAT, "/a", NOT_FOUND);
        assertLinearizable(false);
    }

    @Test
    void rejectsReadsThatGoBackDuringOneEdit() {
        addOperation(0, 10, CREATE, "/a", createFileResponse("/a", 7));
        addOperation(1, 2, STAT, "/a", createFileResponse("/a", 7));
        addOperation(3, 4, STAT, "/a", NOT_FOUND);
        assertLinearizable(false);
    }

    @Test
    void rejectsTwoWinnersOfOneCreate() {
        addOperation(0, 5, CREATE, "/a", createFileResponse("/a", 7));
        addOperation(1, 4, CREATE, "/a", createFileResponse("/a", 8));
        assertLinearizable(false);
    }

    @Test
    void rejectsRetryThatConflictsWithItsOwnFirstAttempt() {
        addOperation(0, 5, MKDIR, "/a", ALREADY_EXISTS);
        assertLinearizable(false);
    }

    @Test
    void rejectsRenameThatIsNotAtomic() {
        addOperation(0, 1, CREATE, "/a", createFileResponse("/a", 7));
        addOperation(2, 9, RENAME, "/a /b", Response.OK);
        addOperation(3, 4, LIST, "", Response.ofEntries(List.of()));
        assertLinearizable(false);
    }

    @Test
    void rejectsRenameThatOverwritesWithoutTheOption() {
        addOperation(0, 1, MKDIR, "/a", Response.OK);
        addOperation(0, 1, MKDIR, "/b", Response.OK);
        addOperation(2, 3, RENAME, "/a /b", Response.OK);
        assertLinearizable(false);
    }

    @Test
    void rejectsUndoneOverwrite() {
        addOperation(0, 1, CREATE, "/a", createFileResponse("/a", 7));
        addOperation(2, 3, CREATE_OVERWRITE, "/a", createFileResponse("/a", 8));
        addOperation(4, 5, FINAL_TREE, "", createFileResponse("/a", 7));
        assertLinearizable(false);
    }

    @Test
    void rejectsReusedFileId() {
        addOperation(0, 1, CREATE, "/a", createFileResponse("/a", 7));
        addOperation(2, 3, CREATE_OVERWRITE, "/a", createFileResponse("/a", 7));
        addOperation(4, 5, FINAL_TREE, "", createFileResponse("/a", 7));
        assertThat(HistoryChecker.findViolations(history, 0))
                .extracting(Violation::kind)
                .containsExactly(Kind.FILE_ID_REUSED);
    }

    @Test
    void rejectsRunWithoutSuccessesOrFinalListing() {
        addOperation(0, 1, MKDIR, "/a", TIMEOUT);
        assertThat(HistoryChecker.findViolations(history, 1))
                .extracting(Violation::kind)
                .containsOnly(Kind.TOO_FEW_SUCCESSES, Kind.NOT_RECOVERED);
    }

    @Test
    void rejectsEffectOfEditThatReportedNone() {
        addOperation(0, 1, CREATE, "/a", Response.ofError(Outcome.NO_EFFECT, "TIMEOUT"));
        assertLinearizable(true);
        addOperation(2, 3, FINAL_TREE, "", createFileResponse("/a", 7));
        assertLinearizable(false);
    }

    @Test
    void keepsFileIdAcrossResponseWithoutOne() {
        addOperation(0, 1, CREATE, "/a", createFileResponse("/a", 7));
        addOperation(2, 3, FINAL_TREE, "", createFileResponse("/a", Entry.UNREPORTED_ID));
        assertLinearizable(true);
        addOperation(4, 5, FINAL_TREE, "", createFileResponse("/a", 8));
        assertLinearizable(false);
    }

    @Test
    void rejectsFileIdZero() {
        addOperation(0, 1, CREATE, "/a", createFileResponse("/a", 7));
        addOperation(2, 3, FINAL_TREE, "", createFileResponse("/a", 0));
        assertLinearizable(false);
    }

    private void assertLinearizable(boolean expected) {
        assertThat(new LinearizabilityChecker(history, NamespaceState.EMPTY, Kind.NAMESPACE_NOT_LINEARIZABLE)
                        .findViolation("/tree")
                        .map(Violation::kind)
                        .orElse(null))
                .isEqualTo(expected ? null : Kind.NAMESPACE_NOT_LINEARIZABLE);
    }

    /** {@code paths} is one path, or a rename's source and target separated by a space. */
    private void addOperation(
            long invokeNanos, long completeNanos, OperationType type, String paths, Response response) {
        String[] parts = (paths + " ").split(" ", -1);
        Request request = Request.forPath(type, "/tree", parts[0], parts[1]);
        history.add(new Operation(history.size(), "client", invokeNanos, completeNanos, request, response));
    }

    private static Response createFileResponse(String path, long inodeId) {
        return Response.ofEntries(List.of(new Entry(path, false, inodeId)));
    }
}
