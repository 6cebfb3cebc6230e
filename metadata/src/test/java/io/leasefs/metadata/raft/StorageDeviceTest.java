package io.leasefs.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.metadata.raft.storage.DiskReserve;
import io.leasefs.testkit.ExhaustedProcess;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageDeviceTest {
    @Test
    void measuresSpaceWithoutAFreeDescriptor(@TempDir Path directory) throws Exception {
        ExhaustedProcess.assertSucceeds(Program.class, directory);
    }

    @Test
    void fullDiskNeedsNoLookupOfItsMountPoint(@TempDir Path directory) throws IOException {
        var fullDirectory = new File(directory.resolve("unlisted").toString()) {
            @Override
            public long getTotalSpace() {
                return 1 << 30;
            }
        };

        assertThat(StorageDevice.measureUsableBytes(fullDirectory)).isZero();
    }

    @Test
    void failedMeasurementIsNotReportedAsFullDisk(@TempDir Path directory) {
        assertThatThrownBy(() -> StorageDevice.LOCAL.getUsableBytes(directory.resolve("missing")))
                .isInstanceOf(IOException.class);
    }

    /** The lookup of a mount point fails without a free descriptor, as it does in a chroot. */
    @Test
    void reserveNeedsNoLookupOfItsMountPoint(@TempDir Path directory) throws Exception {
        ExhaustedProcess.assertSucceeds(ReserveProgram.class, directory);
    }

    static final class ReserveProgram {
        private ReserveProgram() {}

        @SuppressWarnings("NullAway") // A DiskReserve uses no event loop.
        public static void main(String[] arguments) throws Exception {
            var context = new MemberContext(
                    "localhost:1",
                    List.of(),
                    Path.of(arguments[0]),
                    LogLimits.fromImageThreshold(1 << 20),
                    null,
                    _ -> null,
                    StorageDevice.LOCAL,
                    _ -> {},
                    _ -> {});
            ExhaustedProcess.callWithoutDescriptors(() -> new DiskReserve(context));
        }
    }

    static final class Program {
        private Program() {}

        public static void main(String[] arguments) throws Exception {
            ExhaustedProcess.callWithoutDescriptors(() -> StorageDevice.LOCAL.getUsableBytes(Path.of(arguments[0])));
        }
    }
}
