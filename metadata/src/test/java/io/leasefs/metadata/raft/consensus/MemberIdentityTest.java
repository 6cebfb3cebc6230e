package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member's connection reaches another member than the intended one, as after an IP address has moved. */
final class MemberIdentityTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void twoOfFiveMembersCommitNothing(boolean isSenderOld, boolean isReceiverOld) throws IOException {
        try (var group = new TestGroup(directory, 5, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.members.get(0);
            TestMember receiver = group.members.get(1);
            leader.stop();
            leader.isOldRelease = isSenderOld;
            receiver.isOldRelease = isReceiverOld;
            leader.misroutedAddresses.put(group.members.get(2).address, receiver);
            leader.start();
            group.transferLeadership(leader);
            group.commitEntries(1);

            group.members.subList(2, 5).forEach(member -> member.isIsolated = true);

            assertThat(leader.proposeEntry("minority")).isNotNull();
            assertThat(leader.readEntries().join()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void voteGateCountsAServerOnce(boolean isReceiverOld) throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            TestMember member = restartWithMisroutedPeer(group, isReceiverOld);

            group.assertNoElection();
            assertThat(member.findAlert("vote_gate_closed")).isPresent();
        }
    }

    @Test
    void reconnectsOnceTheAddressIsCorrect() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            TestMember member = restartWithMisroutedPeer(group, false);
            long roundCount = member.getMaintenanceRoundCount();
            waitUntil("it has probed its peers", () -> member.getMaintenanceRoundCount() > roundCount + 1);

            member.misroutedAddresses.clear();
            group.members.getLast().start();
            group.transferLeadership(member);
            group.members.get(1).stop();

            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    @Test
    void refusesTwoSpellingsOfOneServer() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            TestMember follower = group.getOtherMembers(leader).getFirst();
            String alias = follower.address.replace("127.0.0.1", "localhost");
            group.members.forEach(member -> member.misroutedAddresses.put(alias, follower));
            List<String> addresses = List.of(leader.address, follower.address, alias);

            waitUntil("the change is refused", () -> {
                assertThat(leader.getMembership().getAddressesList()).doesNotContain(alias);
                return leader.startSettingAddresses(addresses)
                        .join()
                        .getFailure()
                        .getMessage()
                        .contains("answers at %s is metadata server %s".formatted(alias, follower.address));
            });
        }
    }

    /** Stops the last member, and restarts the first, which then reaches the second in place of the last. */
    private static TestMember restartWithMisroutedPeer(TestGroup group, boolean isReceiverOld) throws IOException {
        group.commitEntries(1);
        group.assertAcknowledgedEntriesEverywhere();
        TestMember member = group.members.getFirst();
        member.stop();
        group.members.getLast().stop();
        waitUntil("nobody leads", () -> group.members.stream().noneMatch(TestMember::isLeader));
        group.members.get(1).isOldRelease = isReceiverOld;
        member.misroutedAddresses.put(group.members.getLast().address, group.members.get(1));
        member.start();
        return member;
    }
}
