package io.leasefs.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    private static final int BLOCK_BYTES = 2048;

    private static byte[] createOnes(int length) {
        var bytes = new byte[length];
        Arrays.fill(bytes, (byte) 1);
        return bytes;
    }

    private static DiskFile createDurableFile(Disk disk) throws IOException {
        DiskFile file = disk.createFile("file");
        file.writeBytes(0, ByteBuffer.wrap(createOnes(BLOCK_BYTES)));
        file.sync();
        disk.syncDirectory("");
        return file;
    }

    private static String classifyContent(byte[] bytes) {
        assertThat(bytes).startsWith(createOnes(BLOCK_BYTES));
        if (!Arrays.equals(bytes, createOnes(bytes.length))) {
            return "holes";
        }
        return bytes.length == BLOCK_BYTES ? "lost" : bytes.length == 2 * BLOCK_BYTES ? "kept" : "torn";
    }

    @Test
    void powerLossKeepsSyncedBytesAndAnyPartOfTheRest() throws IOException {
        Set<String> outcomes = new HashSet<>();
        for (long seed = 0; seed < 100; seed++) {
            var disk = new SimulatedDisk(new Scheduler(seed), "disk");
            createDurableFile(disk.mountDisk()).writeBytes(BLOCK_BYTES, ByteBuffer.wrap(createOnes(BLOCK_BYTES)));
            disk.losePower();
            outcomes.add(classifyContent(disk.readFile("file")));
        }
        assertThat(outcomes).containsExactlyInAnyOrder("lost", "kept", "torn", "holes");
    }

    @Test
    void unsyncedRenameIsAtomicButMayBeLost() throws IOException {
        Set<Set<String>> outcomes = new HashSet<>();
        for (long seed = 0; seed < 20; seed++) {
            var disk = new SimulatedDisk(new Scheduler(seed), "disk");
            createDurableFile(disk.mountDisk()).close();
            disk.mountDisk().renameFile("file", "renamed");
            disk.losePower();
            outcomes.add(disk.listFileSizes().keySet());
        }
        assertThat(outcomes).containsExactlyInAnyOrder(Set.of("file"), Set.of("renamed"));
    }

    @Test
    void laterSyncDoesNotCoverAFailedOne() throws IOException {
        Set<String> outcomes = new HashSet<>();
        for (long seed = 0; seed < 20; seed++) {
            var disk = new SimulatedDisk(new Scheduler(seed), "disk");
            DiskFile file = createDurableFile(disk.mountDisk());
            file.writeBytes(BLOCK_BYTES, ByteBuffer.wrap(createOnes(BLOCK_BYTES)));
            disk.failNextSyncs(1);
            assertThatThrownBy(file::sync).isInstanceOf(IOException.class);
            file.sync();
            disk.losePower();
            outcomes.add(classifyContent(disk.readFile("file")));
        }
        assertThat(outcomes).contains("holes");
    }

    @Test
    void fullDiskWritesAPrefix() throws IOException {
        var disk = new SimulatedDisk(new Scheduler(1), "disk");
        disk.setCapacityBytes(BLOCK_BYTES + 10);
        DiskFile file = createDurableFile(disk.mountDisk());
        assertThatThrownBy(() -> file.writeBytes(BLOCK_BYTES, ByteBuffer.wrap(createOnes(100))))
                .isInstanceOf(DiskFullException.class);
        assertThat(file.getSize()).isEqualTo(BLOCK_BYTES + 10);
    }
}
