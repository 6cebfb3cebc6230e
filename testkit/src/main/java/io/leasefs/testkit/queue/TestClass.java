package io.leasefs.testkit.queue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A compiled test class, which runs in a JVM of its own with the class path and working directory of its module. */
record TestClass(Path moduleDirectory, String className) {
    /** Their tests start clusters of nine or more JVMs. */
    private static final Set<String> PROCESS_MODULES = Set.of("verification", "hadoop-tests", "distribution");

    /** Their tests have no timeout on the wall clock, so they run at a lower priority than the others. */
    private static final Set<String> SIMULATED_MODULES = Set.of("simulator", "media", "recorder");

    private static final int PROCESS_TEST_CORE_COUNT = 2;

    /** Surefire's default patterns. */
    private static final Pattern FILE_NAME = Pattern.compile("(Test\\w*|\\w*(Test|Tests|TestCase))\\.java");

    /** Lists the sources, so that the class file of a deleted test does not run. */
    static List<TestClass> listClasses(Path moduleDirectory) throws IOException {
        Path sourceDirectory = moduleDirectory.resolve("src/test/java");
        if (!Files.isDirectory(sourceDirectory)) {
            return List.of();
        }
        try (Stream<Path> files = Files.walk(sourceDirectory)) {
            return files.filter(file ->
                            FILE_NAME.matcher(file.getFileName().toString()).matches())
                    .map(file -> sourceDirectory.relativize(file).toString())
                    .map(name -> new TestClass(
                            moduleDirectory, name.replace(".java", "").replace('/', '.')))
                    .toList();
        }
    }

    int getCoreCount() {
        return PROCESS_MODULES.contains(getModuleName()) ? PROCESS_TEST_CORE_COUNT : 1;
    }

    /** Runs the class for at most {@code timeout}, and writes its output to {@code logFile}. */
    TestResult runTests(List<String> javaOptions, Duration timeout, Path logFile)
            throws IOException, InterruptedException {
        Path buildDirectory = moduleDirectory.resolve("target");
        String classPath = String.join(
                File.pathSeparator,
                buildDirectory.resolve("test-classes").toString(),
                buildDirectory.resolve("classes").toString(),
                Files.readString(buildDirectory.resolve("test.classpath")));
        var arguments = new ArrayList<>(javaOptions);
        arguments.addAll(List.of("--class-path", classPath, "org.junit.platform.console.ConsoleLauncher", "execute"));
        arguments.addAll(
                List.of("--disable-banner", "--disable-ansi-colors", "--details=tree", "--select-class", className));
        var process = new TestProcess(
                arguments, SIMULATED_MODULES.contains(getModuleName()) ? 10 : 0, moduleDirectory, logFile);
        OptionalInt exitStatus = process.waitForExit(timeout);
        return exitStatus.isPresent()
                ? TestResult.parseOutput(exitStatus.getAsInt(), process.readOutput())
                : TestResult.createTimeoutResult(timeout, process.readOutput());
    }

    private String getModuleName() {
        return moduleDirectory.getFileName().toString();
    }
}
