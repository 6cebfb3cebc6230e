package io.leasefs.verification.blackbox.checker;

import static io.leasefs.verification.blackbox.history.ObjectVersion.ABSENT;
import static io.leasefs.verification.blackbox.history.ObjectVersion.ANY;
import static io.leasefs.verification.blackbox.history.OperationType.DELETE_OBJECT;
import static io.leasefs.verification.blackbox.history.OperationType.FINAL_OBJECT;
import static io.leasefs.verification.blackbox.history.OperationType.GET_OBJECT;
import static io.leasefs.verification.blackbox.history.OperationType.OBJECT_EVENT;
import static io.leasefs.verification.blackbox.history.OperationType.PUT_OBJECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.verification.blackbox.checker.Violation.Kind;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectCheckerTest {
    private static final String KEY = "/bucket/key";
    private static final Response TIMEOUT = Response.ofError(Outcome.UNKNOWN, "timeout");
    private static final Response REFUSAL = Response.ofError(Outcome.REJECTED, "ALREADY_EXISTS");

    private final List<Operation> history = new ArrayList<>();

    @Test
    void acceptsConcurrentWritesAndAnUnknownOneThatTakesEffectLate() {
        addWrite(0, 9, 1, ABSENT, REFUSAL);
        addWrite(1, 8, 2, ABSENT, Response.OK);
        addWrite(10, 11, 3, ANY, TIMEOUT);
        addRead(12, GET_OBJECT, 2);
        addWrite(14, 15, ABSENT, 2, Response.OK);
        addWrite(16, 17, ABSENT, 2, Response.OK);
        addRead(18, GET_OBJECT, 3);
        addWrite(20, 21, 4, 3, Response.OK);
        assertThat(finishHistory(4, 2, ABSENT, 3, ABSENT, 4)).isEmpty();
    }

    @Test
    void rejectsTwoWritesThatReplacedOneVersion() {
        addWrite(0, 1, 1, ANY, Response.OK);
        addWrite(2, 9, 2, 1, Response.OK);
        addWrite(3, 8, 3, 1, Response.OK);
        assertThat(finishHistory(3, 1, ABSENT, 2, ABSENT, 3)).containsExactly(Kind.OBJECT_NOT_LINEARIZABLE);
    }

    @Test
    void rejectsARefusalOfATrueCondition() {
        addWrite(0, 1, 1, ABSENT, REFUSAL);
        assertThat(finishHistory(ABSENT)).containsExactly(Kind.OBJECT_NOT_LINEARIZABLE);
    }

    @Test
    void rejectsTheLossOfAnAcknowledgedWrite() {
        addWrite(0, 1, 1, ANY, Response.OK);
        addWrite(2, 3, 2, ANY, Response.OK);
        assertThat(finishHistory(1, 1, ABSENT, 2)).containsExactly(Kind.OBJECT_NOT_LINEARIZABLE);
    }

    @Test
    void rejectsAPartialObject() {
        addOperation(0, 1, Request.forScope(GET_OBJECT, KEY), Response.ofError(Outcome.CORRUPT, "torn"));
        assertThat(finishHistory(ABSENT)).containsExactly(Kind.CORRUPT_BYTES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1 0 3", "1 0 2", "1 2 0 3", "2 0 1 0 3", "1 0 2 2 0 3", "1 0 2 0 3 0"})
    void rejectsSkippedReorderedRepeatedAndInventedEvents(String events) {
        addWrite(0, 1, 1, ANY, Response.OK);
        addWrite(2, 3, 2, ANY, Response.OK);
        addWrite(4, 5, 3, ANY, Response.OK);
        long[] versions =
                Arrays.stream(events.split(" ")).mapToLong(Long::parseLong).toArray();
        assertThat(finishHistory(3, versions)).containsExactly(Kind.WRONG_EVENTS);
    }

    private List<Kind> finishHistory(long finalVersion, long... eventVersions) {
        Arrays.stream(eventVersions).forEach(version -> addRead(90, OBJECT_EVENT, version));
        addRead(100, FINAL_OBJECT, finalVersion);
        return HistoryChecker.findViolations(history, 0).stream()
                .map(Violation::kind)
                .toList();
    }

    private void addWrite(long invokeNanos, long completeNanos, long version, long expectedVersion, Response response) {
        OperationType type = version == ABSENT ? DELETE_OBJECT : PUT_OBJECT;
        addOperation(invokeNanos, completeNanos, Request.forWriter(type, KEY, version, expectedVersion), response);
    }

    private void addRead(long invokeNanos, OperationType type, long version) {
        addOperation(invokeNanos, invokeNanos + 1, Request.forScope(type, KEY), Response.ofLength(version, false));
    }

    private void addOperation(long invokeNanos, long completeNanos, Request request, Response response) {
        history.add(new Operation(history.size(), "s3", invokeNanos, completeNanos, request, response));
    }
}
