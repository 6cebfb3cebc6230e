package io.leasefs.testkit.queue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TestResultTest {
    private static final String SUMMARY = """

            Test run finished after 52 ms
            [         1 containers failed     ]
            [         1 tests skipped         ]
            [         2 tests aborted         ]
            [        14 tests successful      ]
            [         %d tests failed          ]
            """;

    @Test
    void readsCountsOfSummary() {
        assertThat(TestResult.parseOutput(0, "7 tests failed" + SUMMARY.formatted(0)))
                .isEqualTo(new TestResult(14, 0, 3, ""));
    }

    @Test
    void reportsFailuresWithoutPrecedingOutput() {
        TestResult result = TestResult.parseOutput(1, "log line\nFailures (5):\nreason" + SUMMARY.formatted(5));

        assertThat(result.failedCount()).isEqualTo(5);
        assertThat(result.failureReport()).contains("reason").doesNotContain("log line");
    }

    @Test
    void countsFailedContainerAsFailure() {
        assertThat(TestResult.parseOutput(1, SUMMARY.formatted(0)).failedCount())
                .isOne();
    }

    @Test
    void countsExitBeforeSummaryAsFailure() {
        assertThat(TestResult.parseOutput(0, "log line")).isEqualTo(new TestResult(0, 1, 0, "log line"));
    }
}
