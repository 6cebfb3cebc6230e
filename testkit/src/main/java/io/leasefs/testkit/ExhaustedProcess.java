package io.leasefs.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.Callable;

/** Runs code in a process that has no free file descriptor. */
public final class ExhaustedProcess {
    private ExhaustedProcess() {}

    /** Runs {@code mainClass} with few descriptors and the argument {@code directory}, and expects the status 0. */
    public static void assertSucceeds(Class<?> mainClass, Path directory) throws Exception {
        Path output = directory.resolve("output");
        Process process = new ProcessBuilder(
                        "prlimit",
                        "--nofile=512",
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        // The JVM would briefly hold a descriptor whenever it reads its container's limits.
                        "-XX:-UseContainerSupport",
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();

        assertThat(process.waitFor()).as(Files.readString(output)).isZero();
    }

    /** Calls {@code action} once to load its classes, and again after it has used up the descriptors. */
    @CanIgnoreReturnValue
    public static <T> T callWithoutDescriptors(Callable<T> action) throws Exception {
        action.call();
        var inputs = new ArrayList<FileInputStream>();
        try {
            while (true) {
                inputs.add(new FileInputStream("/dev/null"));
            }
        } catch (FileNotFoundException _) {
            return action.call();
        } finally {
            Reference.reachabilityFence(inputs);
        }
    }
}
