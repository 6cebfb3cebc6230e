package io.leasefs.testkit.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

    /** Runs the class, and writes its output to {@code logFile}. */
    TestResult runTests(List<String> javaOptions, Path logFile) throws IOException, InterruptedException {
        Path buildDirectory = moduleDirectory.resolve("target");
        String classPath = String.join(
                File.pathSeparator,
                buildDirectory.resolve("test-classes").toString(),
                buildDirectory.resolve("classes").toString(),
                Files.readString(buildDirectory.resolve("test.classpath")));
        var command = new ArrayList<String>();
        if (SIMULATED_MODULES.contains(getModuleName())) {
            command.add("nice");
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(javaOptions);
        command.addAll(List.of("--class-path", classPath, "org.junit.platform.console.ConsoleLauncher", "execute"));
        command.addAll(
                List.of("--disable-banner", "--disable-ansi-colors", "--details=tree", "--select-class", className));
        Process process = new ProcessBuilder(command)
                .directory(moduleDirectory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        int exitStatus = process.waitFor();
        return TestResult.parseOutput(exitStatus, new String(Files.readAllBytes(logFile), UTF_8));
    }

    private String getModuleName() {
        return moduleDirectory.getFileName().toString();
    }
}
