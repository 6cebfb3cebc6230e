package io.leasefs.metadata.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.leasefs.metadata.wire.ProbeResponse;
import io.leasefs.metadata.wire.ProbeResponse.Condition;
import io.leasefs.protocol.wire.Membership;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoteGateTest {
    private static final LogPosition FLOOR = new LogPosition(4, 100);

    private static VoteGate createGate(int memberCount, Condition condition) {
        var gate = new VoteGate("a", condition);
        gate.setInitialMembership(Membership.newBuilder()
                .addAllAddresses(List.of("a", "b", "c", "d", "e").subList(0, memberCount))
                .build());
        return gate;
    }

    private static ProbeResponse createResponse(Condition condition, long term, LogPosition position) {
        return ProbeResponse.newBuilder()
                .setCondition(condition)
                .setTerm(term)
                .setLastLogTerm(position.term())
                .setLastLogIndex(position.index())
                .build();
    }

    private static VoteGate createOpenGate() {
        VoteGate gate = createGate(3, Condition.INCOMPLETE);
        gate.recordResponse("b", createResponse(Condition.VERIFIED, 5, FLOOR));
        gate.recordResponse("c", createResponse(Condition.UNVERIFIED, 6, new LogPosition(3, 200)));
        return gate;
    }

    @ParameterizedTest
    @CsvSource({
        "1, UNVERIFIED, '', true",
        "3, UNVERIFIED, VERIFIED, false",
        "3, UNVERIFIED, UNVERIFIED UNVERIFIED, true",
        "3, UNVERIFIED, VERIFIED INCOMPLETE, false",
        "3, UNVERIFIED, BLANK BLANK, false",
        "3, INCOMPLETE, UNVERIFIED UNVERIFIED, true",
        "3, INCOMPLETE, BLANK BLANK, false",
        "3, BLANK, BLANK, false",
        "3, BLANK, BLANK BLANK, true",
        "3, BLANK, BLANK INCOMPLETE, false",
        "5, BLANK, BLANK BLANK BLANK, false",
        "5, UNVERIFIED, VERIFIED VERIFIED, false",
        "5, UNVERIFIED, VERIFIED VERIFIED VERIFIED, true",
        "5, UNVERIFIED, VERIFIED VERIFIED UNVERIFIED, false",
        "5, INCOMPLETE, UNVERIFIED UNVERIFIED UNVERIFIED INCOMPLETE, true",
        "5, INCOMPLETE, VERIFIED VERIFIED INCOMPLETE INCOMPLETE, false"
    })
    void opensOnlyWhenResponsesOverlapEveryMajority(
            int memberCount, Condition ownCondition, String responses, boolean isOpenExpected) {
        VoteGate gate = createGate(memberCount, ownCondition);
        char peer = 'b';
        for (String condition : Splitter.on(' ').omitEmptyStrings().split(responses)) {
            ProbeResponse response = createResponse(Condition.valueOf(condition), 0, LogPosition.EMPTY);
            // A repeated response counts once.
            gate.recordResponse(String.valueOf(peer), response);
            gate.recordResponse(String.valueOf(peer++), response);
        }

        assertThat(gate.allowsVoteRequest(false, 9, FLOOR)).isEqualTo(isOpenExpected);
    }

    @Test
    void blankMajorityIsNoFirstStartIfAnotherMemberHasState() {
        VoteGate gate = createGate(3, Condition.BLANK);
        gate.recordResponse("b", createResponse(Condition.BLANK, 0, LogPosition.EMPTY));
        gate.recordResponse("c", createResponse(Condition.VERIFIED, 4, FLOOR));

        assertThat(gate.isOpen()).isFalse();
        assertThat(gate.findAlert(LogPosition.EMPTY).orElseThrow().getCause()).endsWith("waits for b (has no state)");
    }

    /** Each letter is a member. The gate starts with the members a, b and c, and must open at the last response. */
    @ParameterizedTest
    @CsvSource({"abcde, '', bcd", "abcde, abc, debc", "abd, abc, bcd", "ade, '', bcde", "bcd, '', bd"})
    void waitsForMajoritiesOfLatestMembership(String members, String oldMembers, String responders) {
        VoteGate gate = createGate(3, Condition.UNVERIFIED);
        Splitter splitter = Splitter.fixedLength(1).omitEmptyStrings();
        ProbeResponse response = createResponse(Condition.VERIFIED, 4, FLOOR).toBuilder()
                .setMembership(Membership.newBuilder()
                        .addAllAddresses(splitter.split(members))
                        .addAllOldAddresses(splitter.split(oldMembers))
                        .setTerm(4))
                .build();
        for (String peer : splitter.split(responders)) {
            assertThat(gate.isOpen()).isFalse();
            gate.recordResponse(peer, response);
        }
        assertThat(gate.isOpen()).isTrue();
    }

    @Test
    void refusesCandidatesBelowEitherFloor() {
        VoteGate gate = createOpenGate();

        assertThat(gate.allowsVoteRequest(false, 7, FLOOR)).isTrue();
        assertThat(gate.allowsVoteRequest(false, 7, new LogPosition(5, 1))).isTrue();
        assertThat(gate.allowsVoteRequest(true, 2, FLOOR)).isTrue();
        assertThat(gate.allowsVoteRequest(false, 6, FLOOR)).isFalse();
        assertThat(gate.allowsVoteRequest(true, 7, new LogPosition(4, 99))).isFalse();
        assertThat(gate.allowsVoteRequest(false, 7, new LogPosition(3, 200))).isFalse();
    }

    @Test
    void reportsFloorsUntilItHasCaughtUp() {
        VoteGate gate = createOpenGate();

        assertThat(gate.createResponse(0, LogPosition.EMPTY).build())
                .isEqualTo(createResponse(Condition.VERIFIED, 6, FLOOR));
        assertThat(gate.isCaughtUp(6, new LogPosition(4, 99))).isFalse();
        assertThat(gate.isCaughtUp(5, FLOOR)).isFalse();
        assertThat(gate.isCaughtUp(6, FLOOR)).isTrue();
    }

    @Test
    void firstOverrideKeepsKnownLogFloorAndSecondDropsIt() {
        VoteGate gate = createGate(3, Condition.UNVERIFIED);
        gate.recordResponse("b", createResponse(Condition.VERIFIED, 5, FLOOR));
        assertThat(gate.findAlert(LogPosition.EMPTY).orElseThrow().getCause()).endsWith("waits for c (no response)");

        gate.overrideGate();
        assertThat(gate.allowsVoteRequest(false, 6, FLOOR)).isTrue();
        assertThat(gate.allowsVoteRequest(false, 6, LogPosition.EMPTY)).isFalse();
        assertThat(gate.findAlert(LogPosition.EMPTY).orElseThrow().getKind()).isEqualTo("vote_gate_awaits_log");

        gate.overrideGate();
        assertThat(gate.allowsVoteRequest(false, 6, LogPosition.EMPTY)).isTrue();
        assertThat(gate.findAlert(LogPosition.EMPTY)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "UNVERIFIED, VERIFIED, An override loses nothing if",
        "INCOMPLETE, VERIFIED, This server has lost its state",
        "UNVERIFIED, BLANK, Another server has lost its state"
    })
    void alertSaysWhatOverrideRisks(Condition ownCondition, Condition peerCondition, String expectedRisk) {
        VoteGate gate = createGate(3, ownCondition);
        gate.recordResponse("b", createResponse(peerCondition, 5, FLOOR));
        var position = new LogPosition(4, 70);

        assertThat(gate.findAlert(position).orElseThrow().getRemedy())
                .contains(expectedRisk, "acknowledged edits after log index 100");
        gate.overrideGate();
        assertThat(gate.findAlert(position).orElseThrow().getRemedy()).contains("ends at index 70", "to index 100");
    }
}
