package io.leasefs.hadoop;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.common.io.Resources;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.netty.channel.epoll.Epoll;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs separate JVMs with only the adapter jar and Hadoop's client jars, on Java 17 if it is installed. */
final class ShadedJarTest {
    private static final String ROOT_URI = "leasefs://any-label/";

    @TempDir
    Path temporaryDirectory;

    private boolean usesOldestHadoop;
    private final List<String> extraJars = new ArrayList<>();

    @Test
    void containsOnlyClassesInItsOwnPackage() throws IOException {
        try (var jar = new JarFile(findJar("leasefs-hadoop-"))) {
            assertThat(jar.stream().map(JarEntry::getName).filter(name -> name.endsWith(".class")))
                    .isNotEmpty()
                    .allMatch(name -> name.startsWith("io/leasefs/hadoop/"))
                    .noneMatch(name -> name.contains("org/slf4j"));
        }
    }

    @Test
    void runsProgramThatExitsByItself() throws Exception {
        compileProgram("RecordingProgram");
        assertThat(runJava("RecordingProgram", ROOT_URI + "program/recording"))
                .isEqualTo("recorded\nepoll " + Epoll.isAvailable() + "\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsFlushedStreamAtItsLastFlushPointAtShutdown(boolean isOldestHadoop) throws Exception {
        usesOldestHadoop = isOldestHadoop;
        String directory = "/shutdown-" + isOldestHadoop;
        compileProgram("ExitingProgram");
        runJava("ExitingProgram", ROOT_URI + directory);

        assertLengthsAfterShutdown(directory);
    }

    @Test
    void endsFlushedStreamAtItsLastFlushPointInApplicationsShutdownHook() throws Exception {
        compileProgram("ExitingProgram");
        runJava("ExitingProgram", ROOT_URI + "own-hook", "own-hook");

        assertLengthsAfterShutdown("/own-hook");
    }

    private static void assertLengthsAfterShutdown(String directory) throws IOException {
        try (var client = LeaseFsClient.connect(
                ClientConfig.load(SharedCluster.getCluster().getClientConfigFile()))) {
            assertThat(client.recoverLease(directory + "/flushed")).isEqualTo(1000);
            assertThat(client.recoverLease(directory + "/unflushed")).isEqualTo(333);
            assertThat(client.recoverLease(directory + "/closed")).isEqualTo(1333);
        }
    }

    @Test
    void servesBothSchemesWithOldestHadoop() throws Exception {
        usesOldestHadoop = true;
        Path textFile = Files.writeString(temporaryDirectory.resolve("text"), "123456789");
        Files.writeString(temporaryDirectory.resolve("core-site.xml"), "<configuration/>");

        assertThat(runShell("-cat", textFile.toUri().toString())).isEqualTo("123456789");
        runShell("-put", textFile.toString(), ROOT_URI + "oldest");
        assertThat(runShell("-cat", ROOT_URI + "oldes*")).isEqualTo("123456789");
        // The check value of CRC32C.
        assertThat(runShell("-checksum", ROOT_URI + "oldest")).contains("COMPOSITE-CRC32C", "e3069283");
    }

    @Test
    void distcpVerifiesMigrationFromHdfsAndKeepsTimes() throws Exception {
        extraJars.addAll(listJars("migration-tools"));
        Stream.of("guava-", "failureaccess-", "commons-lang3-", "junit-jupiter-api-")
                .map(ShadedJarTest::findJar)
                .forEach(extraJars::add);
        compileProgram("MigrationProgram");

        assertThat(runJava("MigrationProgram", ROOT_URI + "migrated", temporaryDirectory.toString()))
                .isEqualTo("copied 2\ncopied 1\ncopied 0\n1500000000000\n");
    }

    private static List<String> listJars(String directoryName) {
        return Stream.of(Path.of("target", directoryName).toFile().listFiles())
                .map(File::getAbsolutePath)
                .toList();
    }

    private void compileProgram(String className) throws Exception {
        String sourceFile =
                Path.of(Resources.getResource(className + ".java").toURI()).toString();
        String[] compilerArguments = {
            "--release", "17", "-cp", getClasspath(), "-d", temporaryDirectory.toString(), sourceFile
        };
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, compilerArguments))
                .isZero();
    }

    @Test
    void servesShellCommands() throws Exception {
        byte[] expectedBytes = new byte[SharedCluster.CHUNK_SIZE_BYTES + 1];
        new Random(1).nextBytes(expectedBytes);
        Path binaryFile = Files.write(temporaryDirectory.resolve("binary"), expectedBytes);
        Path textFile = Files.writeString(temporaryDirectory.resolve("text"), "line\n");
        Path copiedFile = temporaryDirectory.resolve("copy");
        String directory = ROOT_URI + "shell/a";
        // The shell requires this file on its classpath.
        Files.writeString(temporaryDirectory.resolve("core-site.xml"), "<configuration/>");

        runShell("-mkdir", "-p", directory);
        runShell("-put", binaryFile.toString(), textFile.toString(), directory);
        runShell("-mv", directory + "/text", directory + "/moved");
        runShell("-appendToFile", textFile.toString(), directory + "/moved");
        assertThat(runShell("-cat", directory + "/mov*")).isEqualTo("line\nline\n");
        assertThat(runShell("-ls", directory))
                .contains(
                        "Found 2 items", " " + expectedBytes.length + " ", directory + "/binary", directory + "/moved");
        runShell("-get", directory + "/binary", copiedFile.toString());
        assertThat(Files.mismatch(binaryFile, copiedFile)).isNegative();
        runShell("-rm", "-r", directory);
        assertThat(runShell("-ls", ROOT_URI + "shell")).isEmpty();
    }

    private String runShell(String... arguments) throws Exception {
        return runJava("org.apache.hadoop.fs.FsShell", arguments);
    }

    /** Returns the standard output of a JVM that must exit with status 0. */
    private String runJava(String mainClass, String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                System.getenv().getOrDefault("JAVA17_HOME", System.getProperty("java.home")) + "/bin/java",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                getClasspath(),
                mainClass));
        command.addAll(List.of(arguments));
        Path outputFile = temporaryDirectory.resolve("stdout");
        Path errorFile = temporaryDirectory.resolve("stderr");
        var builder =
                new ProcessBuilder(command).redirectOutput(outputFile.toFile()).redirectError(errorFile.toFile());
        builder.environment()
                .put(
                        "LEASEFS_CONFIG",
                        SharedCluster.getCluster().getClientConfigFile().toString());
        Process process = builder.start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES))
                    .as("exit of %s", command)
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
        assertThat(process.exitValue())
                .as("%s: %s", command, Files.readString(errorFile))
                .isZero();
        return Files.readString(outputFile);
    }

    /** Hadoop's client jars do not bundle their logging API, so its jar comes with them. */
    private String getClasspath() {
        Stream<String> hadoopJars = usesOldestHadoop
                ? listJars("oldest-hadoop").stream()
                : Stream.of(findJar("hadoop-client-api-"), findJar("hadoop-client-runtime-"));
        return Streams.concat(
                        hadoopJars, Stream.of(findJar("leasefs-hadoop-"), findJar("slf4j-api-")), extraJars.stream())
                .collect(joining(File.pathSeparator, "", File.pathSeparator + temporaryDirectory));
    }

    private static String findJar(String namePrefix) {
        return Splitter.on(File.pathSeparator)
                .splitToStream(System.getProperty("java.class.path"))
                .filter(entry -> new File(entry).getName().startsWith(namePrefix) && entry.endsWith(".jar"))
                .findFirst()
                .orElseThrow(() -> new AssertionError(namePrefix + "*.jar is not on the classpath"));
    }
}
