package io.leasefs.verification.blackbox.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.verification.blackbox.history.Response.Outcome;
import io.leasefs.verification.blackbox.history.Response.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
    private static final Request REQUEST = Request.forScope(OperationType.READ, "/f");

    @Test
    void keepsUnansweredOperationsAndContinuesTheClock(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("history.jsonl");
        Operation answered;
        Operation unanswered;
        try (History history = new History(file)) {
            Operation invocation = history.recordInvocation("a", REQUEST);
            unanswered = history.recordInvocation("b", REQUEST);
            answered = history.recordCompletion(invocation, Response.ofSegments(List.of(new Segment(7, 0, 9))));
        }
        Operation later;
        try (History history = new History(file)) {
            later = history.recordInvocation("c", REQUEST);
        }

        assertThat(History.readOperations(file)).containsExactly(answered, unanswered, later);
        assertThat(unanswered.hasOutcome(Outcome.UNKNOWN)).isTrue();
        assertThat(answered.precedes(later)).isTrue();
    }
}
