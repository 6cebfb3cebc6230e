package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.Message;
import io.leasefs.metadata.raft.storage.DurableFiles;
import io.leasefs.protocol.wire.Alert;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RolledBackMemberTest {
    @TempDir
    Path directory;

    /** A bare majority commits, all of it stops, and one of its members returns without those entries. */
    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void memberWithEmptyOrOldDiskCannotUndoAcknowledgedEntries(int memberCount, boolean isDiskEmpty)
            throws IOException {
        try (var group = new TestGroup(directory, memberCount, TestGroup.NO_IMAGES)) {
            TestMember rolledBackMember = group.members.getFirst();
            List<TestMember> currentMembers = group.members.subList(1, memberCount / 2 + 1);
            List<TestMember> laggingMembers = group.members.subList(memberCount / 2 + 1, memberCount);
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            Path oldDisk = rolledBackMember.createSpareDisk(isDiskEmpty);
            laggingMembers.forEach(member -> member.isIsolated = true);
            group.commitEntries(3);

            currentMembers.forEach(TestMember::stop);
            rolledBackMember.stopAndReplaceDisk(oldDisk);
            waitUntil(
                    "the isolated members step down",
                    () -> laggingMembers.stream().noneMatch(TestMember::isLeader));
            laggingMembers.forEach(member -> member.isIsolated = false);
            rolledBackMember.start();

            group.assertNoElection();
            assertThat(rolledBackMember.readEntries().join()).isEmpty();
            Alert alert = rolledBackMember.findAlert("vote_gate_closed").orElseThrow();
            assertThat(alert.getCause()).contains(currentMembers.getFirst().address);
            assertThat(alert.getRemedy()).contains("leasefs admin override-vote-gate " + rolledBackMember.address);
            TestGroup.startMembers(currentMembers);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    /** Only the leader knows of the acknowledgement, and the gate of the wiped member opens without the leader. */
    @Test
    void forgottenAcknowledgementDoesNotCompleteMajority() throws IOException {
        try (var group = new TestGroup(directory, 5, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            TestMember rolledBackMember = group.getOtherMembers(leader).get(0);
            TestMember lateMember = group.getOtherMembers(leader).get(1);
            long oldLogSizeBytes = rolledBackMember.getLogSizeBytes();
            leader.dropsRequest = (peer, request) -> hasEntries(request) && !peer.equals(rolledBackMember);
            String entry = group.createEntry();
            var isAcknowledged = new AtomicBoolean();
            leader.onResponse = (peer, request) -> {
                if (peer.equals(rolledBackMember)
                        && request instanceof AppendEntriesRequest append
                        && append.getData().toStringUtf8().contains(entry)) {
                    isAcknowledged.set(true);
                }
            };
            var failure = leader.submitEntry(leader.stateMachine.leaderTerm, entry);
            waitUntil(
                    "one follower stores the entry",
                    () -> rolledBackMember.getLogSizeBytes() > oldLogSizeBytes || failure.get() != null);
            waitUntil("the leader has its acknowledgement", () -> isAcknowledged.get() || failure.get() != null);
            // A round trip through the leader gives the acknowledgement time to be counted.
            rolledBackMember.readEntries().join();

            rolledBackMember.stop();
            DurableFiles.deletePath(rolledBackMember.directory);
            leader.dropsRequest = (peer, request) -> hasEntries(request) || peer.equals(rolledBackMember);
            rolledBackMember.dropsRequest = (peer, _) -> peer.equals(leader);
            rolledBackMember.start();
            waitUntil(
                    "the gate opens",
                    () -> rolledBackMember.findAlert("vote_gate_closed").isEmpty());
            leader.dropsRequest = (peer, request) ->
                    (hasEntries(request) && !peer.equals(lateMember)) || peer.equals(rolledBackMember);
            waitUntil("the proposal ends", () -> failure.get() != null || leader.stateMachine.entries.contains(entry));
            if (failure.get() == null) {
                group.acknowledgedEntries.add(entry);
            }

            leader.stop();
            lateMember.stop();
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    private static boolean hasEntries(Message request) {
        return request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0;
    }

    @Test
    void overrideElectsLeaderWhileThirdMemberIsDown() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember member = group.members.getFirst();
            group.members.getLast().stop();
            member.stop();
            member.start();

            member.overrideVoteGate();

            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            assertThat(member.getStatus().getAlertsList()).isEmpty();
        }
    }

    @Test
    void fourMembersOfFiveRestartWithoutTheFifth() throws IOException {
        try (var group = new TestGroup(directory, 5, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            group.members.forEach(TestMember::stop);

            TestGroup.startMembers(group.members.subList(0, 4));

            group.assertAcknowledgedEntriesEverywhere();
        }
    }
}
