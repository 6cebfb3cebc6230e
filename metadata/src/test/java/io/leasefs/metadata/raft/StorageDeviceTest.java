package io.leasefs.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageDeviceTest {
    @Test
    void measuresSpaceWithoutAFreeDescriptor(@TempDir Path directory) throws Exception {
        Path output = directory.resolve("output");
        Process process = new ProcessBuilder(
                        "prlimit",
                        "--nofile=512",
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        // The JVM would briefly hold a descriptor whenever it reads its container's limits.
                        "-XX:-UseContainerSupport",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ExhaustedProcess.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();

        assertThat(process.waitFor()).as(Files.readString(output)).isZero();
    }

    static final class ExhaustedProcess {
        private ExhaustedProcess() {}

        public static void main(String[] arguments) throws IOException {
            Path directory = Path.of(arguments[0]);
            // Loads the classes.
            StorageDevice.LOCAL.getUsableBytes(directory);
            var inputs = new ArrayList<FileInputStream>();
            try {
                while (true) {
                    inputs.add(new FileInputStream("/dev/null"));
                }
            } catch (FileNotFoundException _) {
                StorageDevice.LOCAL.getUsableBytes(directory);
            } finally {
                Reference.reachabilityFence(inputs);
            }
        }
    }
}
