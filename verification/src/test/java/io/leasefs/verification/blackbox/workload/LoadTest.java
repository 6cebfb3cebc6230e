package io.leasefs.verification.blackbox.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import io.leasefs.verification.blackbox.checker.HistoryChecker;
import io.leasefs.verification.blackbox.checker.Violation;
import io.leasefs.verification.blackbox.checker.Violation.Kind;
import io.leasefs.verification.blackbox.history.History;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LoadTest {
    /** Where an exception reaches the harness. */
    enum Source {
        THREAD,
        AWAITED_FUTURE,
        UNAWAITED_FUTURE
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void uncheckedExceptionFailsTheLoadAndTheCheckOfItsHistory(Source source) throws IOException {
        assertThatThrownBy(() -> runFailingLoad(source, new IllegalStateException("planted")))
                .isInstanceOf(IOException.class)
                .hasRootCauseMessage("planted");

        assertThat(findViolationKinds()).containsOnly(Kind.UNCHECKED_EXCEPTION);
    }

    @ParameterizedTest
    @EnumSource
    void ioExceptionIsNoViolation(Source source) throws IOException, InterruptedException {
        runFailingLoad(source, new IOException("timeout"));

        assertThat(findViolationKinds()).isEmpty();
    }

    private void runFailingLoad(Source source, Exception error) throws IOException, InterruptedException {
        CountDownLatch stepEnded = new CountDownLatch(1);
        try (History history = new History(getHistoryFile());
                Load load = new Load(history, 1, 1)) {
            OperationRecorder recorder = new OperationRecorder(history, "client");
            Request request = Request.forScope(OperationType.FLUSH, "/file");
            Load.Step step = () -> {
                try {
                    switch (source) {
                        case THREAD -> {
                            Throwables.throwIfUnchecked(error);
                            throw (IOException) error;
                        }
                        case AWAITED_FUTURE ->
                            recorder.recordCall(
                                    request, () -> ClientProcess.waitForResult(CompletableFuture.failedFuture(error)));
                        case UNAWAITED_FUTURE ->
                            recorder.recordAsyncCall(request, () -> CompletableFuture.failedFuture(error));
                    }
                } finally {
                    stepEnded.countDown();
                }
            };
            load.startWorker(step, 1);
            stepEnded.await();
        }
    }

    private List<Kind> findViolationKinds() throws IOException {
        return HistoryChecker.findViolations(History.readOperations(getHistoryFile()), 0).stream()
                .map(Violation::kind)
                .toList();
    }

    private Path getHistoryFile() {
        return directory.resolve("history.jsonl");
    }
}
