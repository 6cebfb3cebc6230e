package io.leasefs.metadata.raft.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.metadata.config.BackupSettings;
import io.leasefs.metadata.image.ImageWriter;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.raft.backup.BackupDirectory.StoredBackup;
import io.leasefs.metadata.wire.ImageHeader;
import io.leasefs.protocol.io.DurableFiles;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupSchedulerTest {
    private static final String CLUSTER_ID = "site/a";
    private static final Duration INTERVAL = Duration.ofHours(1);
    private static final FrozenImage IMAGE = createImage(LogFormat.CURRENT_VERSION);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private BackupSettings settings;
    private BackupDirectory directory;
    private Server server;

    private final class Server implements BackupSource {
        final SimulatedHost host;
        final BackupScheduler backups;
        boolean isLeader = true;
        boolean isDiskHung;
        String refusal = "";
        FrozenImage image = IMAGE;
        int generation;
        long index = 100;

        Server(String name) {
            host = network.addHost(name);
            EventLoop loop = host.startProcess().createLoop();
            backups = new BackupScheduler(loop, this::runFileTask, settings, CLUSTER_ID, this);
            loop.execute(backups::start);
        }

        private void runFileTask(Runnable task) {
            if (!isDiskHung) {
                task.run();
            }
        }

        @Override
        public boolean isLeader() {
            return isLeader;
        }

        @Override
        public void freezeBackup(BiConsumer<LogPosition, FrozenImage> onImage, Consumer<Failure> onFailure) {
            if (refusal.isEmpty()) {
                onImage.accept(createPosition(generation, ++index), image);
            } else {
                onFailure.accept(Failure.newBuilder().setMessage(refusal).build());
            }
        }

        List<String> listAlertCauses() {
            ClusterStatus.Builder status = ClusterStatus.newBuilder();
            backups.describeBackups(status);
            return status.getAlertsList().stream().map(Alert::getCause).toList();
        }
    }

    @BeforeEach
    void startServer(@TempDir Path path) throws IOException {
        settings = new BackupSettings(Files.createDirectory(path.resolve("backups")), INTERVAL, 3);
        directory = new BackupDirectory(settings, CLUSTER_ID);
        server = new Server("first");
        scheduler.runFor(Duration.ofMinutes(5));
    }

    @Test
    void writesAtEachIntervalAlsoAcrossFailover() throws IOException {
        assertThat(listIndexes()).containsExactly(101L);
        server.isLeader = false;
        var successor = new Server("second");
        successor.index = 200;

        scheduler.runFor(INTERVAL.dividedBy(2));
        assertThat(listIndexes()).containsExactly(101L);
        scheduler.runFor(INTERVAL.multipliedBy(2));

        assertThat(listIndexes()).containsExactly(202L, 201L, 101L);
        assertThat(server.listAlertCauses()).isEmpty();
        assertThat(successor.listAlertCauses()).isEmpty();
        BackupFile.verifyBackup(directory.listBackups().getFirst().file(), CLUSTER_ID);
    }

    @Test
    void keepsRecentBackupsLastOfEachDayLastOfEachGenerationAndForeignFiles() throws IOException {
        List<Path> foreignFiles = List.of(
                Files.createFile(settings.directory().resolve("manual.backup")),
                Files.createFile(settings.directory().resolve("other@20200101T000000Z-0.1.backup")));
        Instant startTime = Instant.parse("2040-01-01T00:00:00Z");
        for (int hour = 0; hour < 5 * 24; hour++) {
            directory.addBackup(
                    createPosition(hour < 10 ? 0 : 1, 1000 + hour), startTime.plus(Duration.ofHours(hour)), IMAGE);
        }

        assertThat(listIndexes()).containsExactly(1119L, 1118L, 1117L, 1116L, 1115L, 1114L, 1095L, 1071L, 1009L);
        assertThat(foreignFiles).allMatch(Files::exists);
    }

    @Test
    void oldLogDisplacesNoBackup() throws IOException {
        server.index = 1;
        server.host.shiftWallClock(Duration.ofDays(100));

        scheduler.runFor(INTERVAL);

        assertThat(listIndexes()).containsExactly(101L);
        assertThat(server.listAlertCauses()).singleElement().asString().contains("0.101.backup is ahead of the log");

        // An accepted loss or a restore raises the generation.
        server.generation = 1;
        scheduler.runFor(INTERVAL.multipliedBy(100));
        assertThat(listIndexes()).endsWith(101L).hasSizeGreaterThan(BackupDirectory.RECENT_BACKUP_COUNT);
        assertThat(server.listAlertCauses()).isEmpty();
    }

    @Test
    void staleLeaderThatResumesItsWriteDisplacesNoBackup() throws IOException {
        Instant time = Instant.parse("2040-01-01T00:00:00Z");
        FrozenImage pausedImage = output -> {
            directory.addBackup(createPosition(0, 300), time, IMAGE);
            IMAGE.writeImage(output);
        };

        assertThatThrownBy(() -> directory.addBackup(createPosition(0, 200), time.plusSeconds(60), pausedImage))
                .isInstanceOf(IOException.class);

        assertThat(listIndexes()).containsExactly(300L, 101L);
        assertThat(DurableFiles.listDirectory(settings.directory())).hasSize(2);
    }

    @Test
    void clockThatGoesBackDoesNotSuspendTheSchedule() throws IOException {
        server.host.shiftWallClock(Duration.ofDays(-100));

        scheduler.runFor(INTERVAL.plusMinutes(5));

        assertThat(listIndexes()).containsExactly(103L, 102L, 101L);
    }

    @Test
    void reportsMissingDirectoryAndReplacesDeletedBackup() throws IOException {
        DurableFiles.deletePath(settings.directory());
        scheduler.runFor(Duration.ofMinutes(2));
        assertThat(server.listAlertCauses()).singleElement().asString().contains("No such file or directory");

        Files.createDirectory(settings.directory());
        scheduler.runFor(Duration.ofMinutes(2));

        assertThat(listIndexes()).containsExactly(102L);
        assertThat(server.listAlertCauses()).isEmpty();
    }

    @Test
    void keepsNoDamagedImage() throws IOException {
        server.image = output -> output.write(new byte[100]);

        scheduler.runFor(INTERVAL);

        assertThat(server.listAlertCauses()).singleElement().asString().contains("not a usable backup");
        assertThat(DurableFiles.listDirectory(settings.directory())).hasSize(1);
    }

    @Test
    void reportsRefusalAfterTwoIntervals() {
        server.refusal = "too few chunk servers";
        scheduler.runFor(INTERVAL);
        assertThat(server.listAlertCauses()).isEmpty();

        scheduler.runFor(INTERVAL);

        assertThat(server.listAlertCauses()).singleElement().asString().contains("too few chunk servers");
    }

    @Test
    void reportsHungDisk() {
        server.isDiskHung = true;

        scheduler.runFor(INTERVAL.multipliedBy(2));

        assertThat(server.listAlertCauses()).singleElement().asString().contains("has not finished");
    }

    @Test
    void storesImageOfLaterReleaseButDoesNotRestoreIt() throws IOException {
        Path file = settings.directory().resolve("later");

        BackupFile.writeBackup(
                Files.createFile(file.resolveSibling("pending")),
                file,
                CLUSTER_ID,
                createImage(LogFormat.CURRENT_VERSION + 1));

        assertThatThrownBy(() -> BackupFile.verifyBackup(file, CLUSTER_ID))
                .hasMessageContaining("image has format version");
    }

    private List<Long> listIndexes() throws IOException {
        return directory.listBackups().stream()
                .map(StoredBackup::position)
                .map(LogPosition::getIndex)
                .toList();
    }

    private static LogPosition createPosition(int generation, long index) {
        return LogPosition.newBuilder()
                .setGeneration(generation)
                .setIndex(index)
                .build();
    }

    private static FrozenImage createImage(int logFormatVersion) {
        ImageHeader header =
                ImageHeader.newBuilder().setLogFormatVersion(logFormatVersion).build();
        return output ->
                ImageWriter.writeImage(header, Collections.emptyIterator(), Collections.emptyIterator(), output);
    }
}
