package io.leasefs.metadata.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A ballot takes longer than the election timeout. */
final class SlowElectionTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"3, 2, 200", "3, 1, 800", "5, 4, 200"})
    void electsLeaderWithSlowDisks(int memberCount, int slowCount, long delayMillis) throws IOException {
        try (var group = new TestGroup(directory, memberCount, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            group.getOtherMembers(leader)
                    .subList(0, slowCount)
                    .forEach(member -> member.termWriteDelayMillis = delayMillis);

            leader.stop();

            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    /** A timeout that only doubles needs at least four ballots, each of which costs the voter two further writes. */
    @Test
    void candidateWaitsForSlowVoterThatHasGrantedItsPreVote() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            TestMember voter = group.getOtherMembers(leader).getFirst();
            voter.termWriteDelayMillis = 1500;
            voter.dropsRequest = (_, request) -> request instanceof RequestVoteRequest;
            long term = leader.getStatus().getTerm();

            leader.stop();

            assertThat(group.waitForLeader().getStatus().getTerm()).isLessThan(term + 4);
        }
    }

    @Test
    void electsLeaderOverSlowLink() throws IOException {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(1);
            group.assertAcknowledgedEntriesEverywhere();
            TestMember leader = group.waitForLeader();
            group.getOtherMembers(leader).forEach(member -> member.responseDelayMillis = 310);

            leader.stop();

            group.waitForLeader();
        }
    }
}
