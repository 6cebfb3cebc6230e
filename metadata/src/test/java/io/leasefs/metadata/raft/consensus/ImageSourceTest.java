package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import io.leasefs.metadata.raft.LogLimits;
import io.leasefs.metadata.raft.RaftSettings;
import io.leasefs.metadata.raft.storage.ImageStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** A follower needs the image of a leader that has a fault or an unusual setting. */
final class ImageSourceTest {
    private static final LogLimits LIMITS = new LogLimits(1 << 30, 10, 1 << 30, 0);

    @TempDir
    Path directory;

    /** Releases before 0.3.0 wrote this table, which has no checksum. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ignoresDamagedFileTable(boolean isParsable) throws IOException {
        try (var group = new TestGroup(directory, 3, LIMITS)) {
            TestMember follower = stopFollowerAndPurgeLogs(group);
            for (TestMember member : group.getOtherMembers(follower)) {
                Path snapshot = member.findImage().orElseThrow().getParent();
                Path tableFile = snapshot.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
                SnapshotMeta position = ImageStore.readPosition(snapshot);
                var table = new LocalSnapshotMetaTable(RaftSettings.createRaftOptions());
                table.setMeta(position.toBuilder()
                        .setLastIncludedTerm(position.getLastIncludedTerm() + 2)
                        .build());
                table.addFile(ImageStore.IMAGE_FILE, LocalFileMeta.getDefaultInstance());
                table.addFile("position", LocalFileMeta.getDefaultInstance());
                table.saveToFile(tableFile.toString());
                if (!isParsable) {
                    Files.write(tableFile, new byte[3]);
                }
            }

            assertFollowerCatchesUp(group, follower);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {ImageStore.IMAGE_FILE, "position"})
    void survivesReadErrorOfTheLeader(String fileName) throws IOException {
        try (var group = new TestGroup(directory, 3, LIMITS)) {
            TestMember follower = stopFollowerAndPurgeLogs(group);
            for (TestMember member : group.getOtherMembers(follower)) {
                Path file = member.findImage().orElseThrow().resolveSibling(fileName);
                Files.delete(file);
                Files.createDirectory(file);
            }

            assertFollowerCatchesUp(group, follower);
        }
    }

    @Test
    void downloadsFromLeaderThatLogsAtDebugLevel() throws IOException {
        var logger = (Logger) LoggerFactory.getLogger(FileService.class);
        logger.setLevel(Level.DEBUG);
        try (var group = new TestGroup(directory, 3, LIMITS)) {
            assertFollowerCatchesUp(group, stopFollowerAndPurgeLogs(group));
        } finally {
            logger.setLevel(null);
        }
    }

    private static TestMember stopFollowerAndPurgeLogs(TestGroup group) {
        group.commitEntries(1);
        group.assertAcknowledgedEntriesEverywhere();
        TestMember follower = group.getOtherMembers(group.waitForLeader()).getFirst();
        follower.stop();
        List<TestMember> peers = group.getOtherMembers(follower);
        // JRaft keeps the entries after the previous image.
        for (int imageCount = 0; imageCount < 2; imageCount++) {
            group.commitEntries(10);
            long index = group.waitForLeader().getStatus().getAppliedIndex();
            waitUntil(
                    "each member has a new image",
                    () -> peers.stream()
                            .map(TestMember::getStatus)
                            .allMatch(status -> status.getImageIndex() > index - 10 && !status.getIsWritingImage()));
        }
        return follower;
    }

    private static void assertFollowerCatchesUp(TestGroup group, TestMember follower) throws IOException {
        follower.start();
        waitUntil("the follower loads an image", () -> {
            assertThat(group.members).allMatch(member -> member.fatalError == null);
            return follower.stateMachine.loadedImageCount.get() > 0;
        });
        group.commitEntries(1);
        group.assertAcknowledgedEntriesEverywhere();
    }
}
