package io.leasefs.testkit.queue;

import java.time.Duration;
import java.util.regex.Pattern;

/** The outcome of one JVM. {@code failureReport} is empty if {@code failedCount} is 0. */
record TestResult(int passedCount, int failedCount, int skippedCount, String failureReport) {
    private static final String SUMMARY_START = "\nTest run finished after ";
    private static final int MAX_REPORT_CHARS = 20_000;

    /** A JVM that exits with an error, or before the summary of JUnit's console, counts as at least one failure. */
    static TestResult parseOutput(int exitStatus, String output) {
        int summaryIndex = output.lastIndexOf(SUMMARY_START);
        String summary = summaryIndex < 0 ? "" : output.substring(summaryIndex);
        boolean hasFailed = exitStatus != 0 || summaryIndex < 0;
        int failuresIndex = output.lastIndexOf("\nFailures (");
        String report =
                output.substring(failuresIndex >= 0 ? failuresIndex : Math.max(0, output.length() - MAX_REPORT_CHARS));
        return new TestResult(
                parseCount(summary, "successful"),
                Math.max(parseCount(summary, "failed"), hasFailed ? 1 : 0),
                parseCount(summary, "skipped") + parseCount(summary, "aborted"),
                hasFailed ? report.substring(0, Math.min(report.length(), MAX_REPORT_CHARS)) : "");
    }

    /** The report has the start of the thread dump, where the main thread is, and the end of the output. */
    static TestResult createTimeoutResult(Duration timeout, String output) {
        String dump = output.substring(Math.max(0, output.lastIndexOf("Full thread dump")));
        int halfChars = MAX_REPORT_CHARS / 2;
        String report = dump.length() <= MAX_REPORT_CHARS
                ? dump
                : dump.substring(0, halfChars) + "\n...\n" + dump.substring(dump.length() - halfChars);
        return new TestResult(0, 1, 0, "The class did not end within %d s.%n%s".formatted(timeout.toSeconds(), report));
    }

    TestResult addResult(TestResult other) {
        return new TestResult(
                passedCount + other.passedCount,
                failedCount + other.failedCount,
                skippedCount + other.skippedCount,
                failureReport + other.failureReport);
    }

    private static int parseCount(String summary, String outcome) {
        return Pattern.compile("(\\d+) tests " + outcome)
                .matcher(summary)
                .results()
                .mapToInt(match -> Integer.parseInt(match.group(1)))
                .findFirst()
                .orElse(0);
    }
}
