package io.leasefs.chunkserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerFixture.Server;
import io.leasefs.chunkserver.store.journal.JournalSet;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.testkit.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a server with two disks formats and deletes in {@code journal.directory}. */
final class JournalDirectoryTest {
    private final ChunkServerFixture fixture = new ChunkServerFixture(ChunkServerSettings.DEFAULT);
    private final Server server = fixture.head;
    private final SimulatedDisk journalDisk = new SimulatedDisk(fixture.scheduler, "ssd");

    @BeforeEach
    void addJournalDirectory() {
        server.journalDisk = journalDisk;
        restartServer();
        assertThat(listJournals()).hasSize(2);
    }

    @Test
    void keepsJournalsOfOtherProgramsAndServers() throws IOException {
        for (String name : List.of("system.journal", "1f.journal")) {
            try (DiskFile file = journalDisk.mountDisk().createFile(name)) {
                file.sync();
            }
        }
        journalDisk.mountDisk().syncDirectory("");
        List<String> expectedNames = listJournals();

        restartServer();
        server.host.cutPower();
        fixture.spare.journalDisk = journalDisk;
        fixture.spare.restartServer();
        fixture.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(listJournals()).containsAll(expectedNames);
    }

    @Test
    void deletesJournalOfReplacedDisk() {
        List<String> earlierNames = listJournals();
        server.host.cutPower();
        server.disks.getLast().wipeDisk();
        server.formatStorage();

        restartServer();

        assertThat(listJournals()).hasSize(2).containsAnyElementsOf(earlierNames);
        assertThat(journalDisk.listFileSizes()).hasSize(5);
    }

    @Test
    void keepsJournalOfOfflineDisk() {
        List<String> expectedNames = listJournals();
        server.disks.getLast().setFailed(true);

        restartServer();

        assertThat(listJournals()).isEqualTo(expectedNames);
    }

    @Test
    void keepsJournalOfDiskWhoseStateIsDamaged() {
        List<String> expectedNames = listJournals();
        server.host.cutPower();
        server.disks.getLast().flipBit("journal-state", 100);
        server.disks.getLast().flipBit("journal-state", Disk.BLOCK_BYTES + 100);

        restartServer();

        assertThat(listJournals()).containsAll(expectedNames);
    }

    @Test
    void leavesMountPointOfFailedDeviceBlank() {
        journalDisk.setFailed(true);
        fixture.scheduler.runFor(Duration.ofSeconds(30));
        server.host.cutPower();
        journalDisk.wipeDisk();

        restartServer();
        restartServer();

        assertThat(journalDisk.listFileSizes()).isEmpty();
        assertThat(server.getReports().usage.getJournal().getFailedDisksCount()).isEqualTo(2);
    }

    private void restartServer() {
        server.restartServer();
        fixture.scheduler.runFor(Duration.ofSeconds(30));
    }

    private List<String> listJournals() {
        return journalDisk.listFileSizes().keySet().stream()
                .filter(JournalSet::isJournalFile)
                .toList();
    }
}
