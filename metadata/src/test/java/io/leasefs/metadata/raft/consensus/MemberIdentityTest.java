package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member's connection reaches another member than the intended one, as after an IP address has moved. */
final class MemberIdentityTest {
    @TempDir
    Path directory;

    @Test
    void twoOfFiveMembersCommitNothing() throws IOException {
        try (var group = new TestGroup(directory, 5, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.members.get(0);
            TestMember receiver = group.members.get(1);
            leader.stop();
            leader.misroutedAddresses.put(group.members.get(2).address, receiver);
            leader.start();
            group.transferLeadership(leader);
            group.commitEntries(1);

            group.members.subList(2, 5).forEach(member -> member.isIsolated = true);

            assertThat(leader.proposeEntry("minority")).isNotNull();
            assertThat(leader.readEntries().join()).isEmpty();
        }
    }

    @Test
    void voteGateCountsAServerOnce() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            TestMember member = restartWithMisroutedPeer(group);

            group.assertNoElection();
            assertThat(member.findAlert("vote_gate_closed")).isPresent();
        }
    }

    @Test
    void reconnectsOnceTheAddressIsCorrect() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            TestMember member = restartWithMisroutedPeer(group);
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
    private static TestMember restartWithMisroutedPeer(TestGroup group) throws IOException {
        group.commitEntries(1);
        group.assertAcknowledgedEntriesEverywhere();
        TestMember member = group.members.getFirst();
        member.stop();
        group.members.getLast().stop();
        waitUntil("nobody leads", () -> group.members.stream().noneMatch(TestMember::isLeader));
        member.misroutedAddresses.put(group.members.getLast().address, group.members.get(1));
        member.start();
        return member;
    }
}
