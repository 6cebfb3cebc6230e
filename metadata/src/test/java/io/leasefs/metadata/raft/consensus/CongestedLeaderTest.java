package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.common.base.Stopwatch;
import io.leasefs.metadata.raft.RaftSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The clients of every member are in a lasting burst. */
final class CongestedLeaderTest {
    @TempDir
    Path directory;

    @Test
    void keepsItsTermWhileItsAppendsAreLost() throws IOException, InterruptedException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            TestMember leader = startBurst(group, 9000);
            long term = leader.getStatus().getTerm();

            leader.dropsRequest = (_, request) -> request instanceof AppendEntriesRequest;
            Thread.sleep(2 * RaftSettings.QUORUM_TIMEOUT_MILLIS);
            leader.dropsRequest = (_, _) -> false;

            group.commitEntries(1);
            assertThat(leader.stateMachine.leaderTerm).isEqualTo(term);
        }
    }

    @Test
    void doesNotGiveWayForItsSlowLink() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            TestMember leader = startBurst(group, 9000);
            long term = leader.getStatus().getTerm();

            leader.responseDelayMillis = 100;
            group.commitEntries(20);

            assertThat(leader.stateMachine.leaderTerm).isEqualTo(term);
        }
    }

    @Test
    void isNotAwaitedOnceOneFollowerFindsItsPortClosed() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            TestMember leader = startBurst(group, 9000);

            group.getOtherMembers(leader).forEach(member -> member.stateMachine.burstConnectionCount = 0);
            group.getOtherMembers(leader).getFirst().isCutOffFrom = leader::equals;
            leader.stop();
            var silence = Stopwatch.createStarted();
            waitUntil(
                    "both followers stop waiting",
                    () -> group.getOtherMembers(leader).stream().noneMatch(TestMember::isLeaderAwaited));

            assertThat(silence.elapsed()).isLessThan(Duration.ofMillis(CongestionDetector.MAX_TIMEOUT_MILLIS * 3 / 4));
            group.commitEntries(1);
        }
    }

    @Test
    void isReplacedIfOnlyItsNoticesArrive() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            TestMember leader = startBurst(group, 600);

            leader.dropsRequest = (_, request) -> request instanceof AppendEntriesRequest;

            waitUntil(
                    "another member leads",
                    () -> group.getOtherMembers(leader).stream().anyMatch(TestMember::isLeader));
        }
    }

    private static TestMember startBurst(TestGroup group, int connectionCount) {
        group.members.forEach(member -> member.stateMachine.burstConnectionCount = connectionCount);
        group.commitEntries(1);
        group.assertAcknowledgedEntriesEverywhere();
        waitUntil(
                "the followers have a notice",
                () -> group.getOtherMembers(group.waitForLeader()).stream().allMatch(TestMember::isLeaderAwaited));
        return group.waitForLeader();
    }
}
