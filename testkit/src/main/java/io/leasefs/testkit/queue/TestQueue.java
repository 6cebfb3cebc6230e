package io.leasefs.testkit.queue;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Runs the test classes of all modules from one queue, longest first, within a budget of cores. Maven would start a
 * module's tests only after those of its dependencies. {@code bin/test} starts it in the project root.
 *
 * <p>An argument that starts with {@code -} or {@code @} is an option of each test JVM. Any other is a regular expression
 * that selects classes by a part of their name.
 */
public final class TestQueue {
    private static final Path DURATIONS_FILE = Path.of("testkit/test-durations.txt");
    private static final Path OUTPUT_DIRECTORY = Path.of("target/test-output");

    /** The file lists only the classes that take longer. */
    private static final long DEFAULT_SECONDS = 20;

    /** A class may take this multiple of its recorded duration, plus {@link #CLASS_MARGIN}. */
    private static final int TIMEOUT_FACTOR = 4;

    private static final Duration CLASS_MARGIN = Duration.ofMinutes(10);

    /** On 32 cores, the run may take about an hour. */
    private static final int RUN_TIMEOUT_FACTOR = 3;

    private static final Duration RUN_MARGIN = Duration.ofMinutes(15);

    private final List<String> javaOptions;
    private final Map<String, Long> expectedSeconds = new TreeMap<>();
    private final Map<String, Long> secondsByClassName = new ConcurrentSkipListMap<>();
    private final Set<String> failedClassNames = new ConcurrentSkipListSet<>();

    private TestQueue(List<String> javaOptions) throws IOException {
        this.javaOptions = javaOptions;
        for (String line : Files.readAllLines(DURATIONS_FILE)) {
            String[] fields = line.split(" ", 2);
            expectedSeconds.put(fields[0], Long.parseLong(fields[1]));
        }
    }

    public static void main(String[] arguments) throws IOException, InterruptedException, ExecutionException {
        var javaOptions = new ArrayList<String>();
        var patterns = new ArrayList<String>();
        for (String argument : arguments) {
            (argument.matches("[-@].*") ? javaOptions : patterns).add(argument);
        }
        var queue = new TestQueue(javaOptions);
        TestResult total = queue.runClasses(queue.listClasses(".*(" + String.join("|", patterns) + ").*"));
        queue.failedClassNames.forEach(className -> System.out.println("FAILED " + className));
        System.out.printf(
                "%n%d passed, %d failed, %d skipped%n", total.passedCount(), total.failedCount(), total.skippedCount());
        System.exit(total.failedCount() == 0 && total.passedCount() > 0 ? 0 : 1);
    }

    private List<TestClass> listClasses(String pattern) throws IOException {
        var classes = new ArrayList<TestClass>();
        try (DirectoryStream<Path> directories =
                Files.newDirectoryStream(Path.of("").toAbsolutePath())) {
            for (Path directory : directories) {
                classes.addAll(TestClass.listClasses(directory));
            }
        }
        classes.removeIf(testClass -> !testClass.className().matches(pattern));
        classes.sort(Comparator.comparing(this::getExpectedDuration)
                .reversed()
                .thenComparingInt(testClass -> -testClass.getCoreCount())
                .thenComparing(TestClass::className));
        return classes;
    }

    private TestResult runClasses(List<TestClass> classes)
            throws IOException, InterruptedException, ExecutionException {
        Files.createDirectories(OUTPUT_DIRECTORY);
        int totalCoreCount = Runtime.getRuntime().availableProcessors();
        var freeCores = new Semaphore(totalCoreCount);
        var futures = new ArrayList<Future<TestResult>>();
        Duration coreTime = classes.stream()
                .map(testClass -> getExpectedDuration(testClass).multipliedBy(testClass.getCoreCount()))
                .reduce(Duration.ZERO, Duration::plus);
        Duration runTimeout = coreTime.multipliedBy(RUN_TIMEOUT_FACTOR)
                .dividedBy(totalCoreCount)
                .plus(RUN_MARGIN);
        long deadlineNanos = System.nanoTime() + runTimeout.toNanos();
        System.out.printf("Running %d classes, for at most %d min%n", classes.size(), runTimeout.toMinutes());
        try (var executor = Executors.newCachedThreadPool()) {
            for (TestClass testClass : classes) {
                int coreCount = Math.min(testClass.getCoreCount(), totalCoreCount);
                freeCores.acquire(coreCount);
                futures.add(executor.submit(() -> {
                    try {
                        return runClass(testClass, Duration.ofNanos(deadlineNanos - System.nanoTime()));
                    } finally {
                        freeCores.release(coreCount);
                    }
                }));
            }
        }
        Files.write(
                OUTPUT_DIRECTORY.resolve(DURATIONS_FILE.getFileName()),
                secondsByClassName.entrySet().stream()
                        .filter(entry -> entry.getValue() > DEFAULT_SECONDS)
                        .map(entry -> entry.getKey() + " " + entry.getValue())
                        .toList());
        var total = new TestResult(0, 0, 0, "");
        for (Future<TestResult> future : futures) {
            total = total.addResult(future.get());
        }
        return total;
    }

    private Duration getExpectedDuration(TestClass testClass) {
        return Duration.ofSeconds(expectedSeconds.getOrDefault(testClass.className(), DEFAULT_SECONDS));
    }

    private TestResult runClass(TestClass testClass, Duration remainingRunTime)
            throws IOException, InterruptedException {
        Path logFile = OUTPUT_DIRECTORY.resolve(testClass.className() + ".log");
        Duration classTimeout =
                getExpectedDuration(testClass).multipliedBy(TIMEOUT_FACTOR).plus(CLASS_MARGIN);
        long startNanos = System.nanoTime();
        TestResult result = remainingRunTime.isPositive()
                ? testClass.runTests(javaOptions, Collections.min(List.of(classTimeout, remainingRunTime)), logFile)
                : new TestResult(0, 1, 0, "The run's deadline passed before the class started.\n");
        long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
        secondsByClassName.put(testClass.className(), seconds);
        if (result.failedCount() > 0) {
            failedClassNames.add(testClass.className());
        }
        System.out.printf(
                "%-6s %4d s %4d tests  %s%n%s",
                result.failedCount() == 0 ? "ok" : "FAILED",
                seconds,
                result.passedCount() + result.failedCount(),
                result.failedCount() == 0 ? testClass.className() : logFile,
                result.failureReport());
        return result;
    }
}
