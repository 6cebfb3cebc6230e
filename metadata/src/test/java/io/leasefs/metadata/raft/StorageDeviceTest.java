package io.leasefs.metadata.raft;

import io.leasefs.testkit.ExhaustedProcess;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageDeviceTest {
    @Test
    void measuresSpaceWithoutAFreeDescriptor(@TempDir Path directory) throws Exception {
        ExhaustedProcess.assertSucceeds(Program.class, directory);
    }

    static final class Program {
        private Program() {}

        public static void main(String[] arguments) throws Exception {
            ExhaustedProcess.callWithoutDescriptors(() -> StorageDevice.LOCAL.getUsableBytes(Path.of(arguments[0])));
        }
    }
}
