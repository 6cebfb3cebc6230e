package io.leasefs.metadata.raft;

import static io.leasefs.metadata.raft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.Message;
import io.leasefs.protocol.wire.Alert;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForgetfulMemberTest {
    @TempDir
    Path directory;

    /** A bare majority commits, all of it stops, and one of its members returns without those entries. */
    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void memberWithEmptyOrOldDiskCannotUndoAcknowledgedEntries(int memberCount, boolean isDiskEmpty)
            throws IOException {
        try (var group = new TestGroup(directory, memberCount, TestGroup.NO_IMAGES)) {
            TestMember forgetfulMember = group.members.getFirst();
            List<TestMember> currentMembers = group.members.subList(1, memberCount / 2 + 1);
            List<TestMember> laggingMembers = group.members.subList(memberCount / 2 + 1, memberCount);
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            Path oldDisk = Files.createDirectory(directory.resolve("old-disk"));
            if (!isDiskEmpty) {
                FileUtils.copyDirectory(forgetfulMember.directory.toFile(), oldDisk.toFile());
            }
            laggingMembers.forEach(member -> member.isIsolated = true);
            group.commitEntries(3);

            currentMembers.forEach(TestMember::stop);
            forgetfulMember.stop();
            DurableFiles.deletePath(forgetfulMember.directory);
            Files.move(oldDisk, forgetfulMember.directory);
            waitUntil(
                    "the isolated members step down",
                    () -> laggingMembers.stream().noneMatch(TestMember::isLeader));
            laggingMembers.forEach(member -> member.isIsolated = false);
            forgetfulMember.start();

            group.assertNoElection();
            assertThat(forgetfulMember.readEntries().join()).isEmpty();
            Alert alert = forgetfulMember.findAlert("vote_gate_closed").orElseThrow();
            assertThat(alert.getCause()).contains(currentMembers.getFirst().address);
            assertThat(alert.getRemedy()).contains("leasefs admin override-vote-gate " + forgetfulMember.address);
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
            TestMember forgetfulMember = group.getOtherMembers(leader).get(0);
            TestMember lateMember = group.getOtherMembers(leader).get(1);
            long oldLogSizeBytes = forgetfulMember.getLogSizeBytes();
            leader.dropsRequest = (peer, request) -> hasEntries(request) && !peer.equals(forgetfulMember);
            String entry = group.createEntry();
            var failure = leader.submitEntry(leader.stateMachine.leaderTerm, entry);
            waitUntil(
                    "one follower stores the entry",
                    () -> forgetfulMember.getLogSizeBytes() > oldLogSizeBytes || failure.get() != null);
            // A round trip through the leader gives the acknowledgement time to arrive.
            forgetfulMember.readEntries().join();

            forgetfulMember.stop();
            DurableFiles.deletePath(forgetfulMember.directory);
            leader.dropsRequest = (peer, request) -> hasEntries(request) || peer.equals(forgetfulMember);
            forgetfulMember.dropsRequest = (peer, _) -> peer.equals(leader);
            forgetfulMember.start();
            waitUntil(
                    "the gate opens",
                    () -> forgetfulMember.findAlert("vote_gate_closed").isEmpty());
            leader.dropsRequest = (peer, request) ->
                    (hasEntries(request) && !peer.equals(lateMember)) || peer.equals(forgetfulMember);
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
