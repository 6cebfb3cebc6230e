package io.leasefs.client.write;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.leasefs.client.write.ReservePlanner.Action;
import io.leasefs.client.write.ReservePlanner.Chunk;
import io.leasefs.client.write.ReservePlanner.State;
import io.leasefs.protocol.Protocols;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A chunk is written as its servers' digits and its zones' letters, with "*" if it is active, "!" if it is in one domain
 * and "~" if it is a standby. Server 9 is a suspect.
 */
class ReservePlannerTest {
    private static final long CHUNK_BYTES = 64_000_000;

    private final ReservePlanner planner = new ReservePlanner(CHUNK_BYTES, new SplittableRandom(1));

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        # case                      | chunks            | uncovered | recording | urgent | at once          | after 3 s
        empty file                  | ''                | 0         | false     | false  | NONE             | NONE
        first byte                  | ''                | 1         | false     | false  | CREATE           | CREATE
        small file                  | *123              | -1        | false     | false  | NONE             | NONE
        bulk backlog                | *123 456          | 64000001  | false     | false  | CREATE           | CREATE
        late small file             | *123              | -1        | false     | true   | CREATE           | CREATE
        one reserve                 | *123 456          | -1        | true      | false  | CREATE           | CREATE
        two reserves                | *123 456 123      | -1        | true      | false  | NONE             | NONE
        no active chunk             | 456 123           | 0         | true      | false  | CREATE           | CREATE
        hedge has a target          | *129 459 123      | -1        | true      | true   | NONE             | NONE
        hedge lacks a target        | *123 459 129      | -1        | true      | true   | SEEK_ALTERNATIVE | SEEK_ALTERNATIVE
        all reserves have a suspect | *123 459 129      | -1        | true      | false  | NONE             | SEEK_ALTERNATIVE
        one server in all chunks    | *123 345 367      | -1        | true      | false  | NONE             | SEEK_ALTERNATIVE
        reserve in one domain       | *123 !456 123     | -1        | true      | false  | NONE             | SEEK_ALTERNATIVE
        idle file in one domain     | *!123             | -1        | false     | false  | NONE             | SEEK_ALTERNATIVE
        """)
    void decidesCreation(
            String name,
            String chunks,
            long uncoveredBytes,
            boolean isRecording,
            boolean isUrgent,
            Action expectedAction,
            Action expectedLaterAction) {
        State state = createState(chunks, uncoveredBytes, isRecording, isUrgent);

        assertThat(planner.decideCreation(state, 0).action()).isEqualTo(expectedAction);
        assertThat(planner.decideCreation(state, SECONDS.toNanos(3)).action()).isEqualTo(expectedLaterAction);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        # bytes per second | room in the active chunk | losses | reserves
        37500              | 0                        | 0      | 2
        1000000            | 0                        | 0      | 2
        1000000            | 60000000                 | 0      | 2
        12500000           | 0                        | 0      | 4
        900000000          | 0                        | 0      | 34
        37500              | 0                        | 2      | 1
        12500000           | 0                        | 1      | 2
        12500000           | 0                        | 20     | 2
        """)
    void sizesReserve(long bytesPerSecond, long roomBytes, int lossCount, int expectedCount) {
        long nowNanos = SECONDS.toNanos(1);
        planner.recordFlush(0, 0);
        planner.recordFlush(nowNanos, bytesPerSecond);
        for (int index = 0; index < lossCount; index++) {
            planner.recordLoss(nowNanos);
        }

        var chunks = new ArrayList<>(List.of("*123"));
        while (planner.decideCreation(createState(String.join(" ", chunks), -roomBytes, true, false), nowNanos)
                        .action()
                == Action.CREATE) {
            chunks.add("456");
        }

        assertThat(chunks).hasSize(1 + expectedCount);
    }

    @Test
    void takesNeitherFirstFlushNorBacklogForRate() {
        planner.recordFlush(0, CHUNK_BYTES);
        long stallNanos = SECONDS.toNanos(15);
        for (int index = 1; index <= 15; index++) {
            planner.recordFlush(stallNanos + index * 50_000_000L, CHUNK_BYTES + index * 250_000L);
        }

        assertThat(planner.decideCreation(createState("*123 456 123", 0, true, false), stallNanos)
                        .action())
                .isEqualTo(Action.NONE);
    }

    @Test
    void replacesLostReserveAtRecheckTime() {
        State state = createState("*123 456", -1, true, false);
        planner.recordLoss(0);

        long recheckNanos = planner.decideCreation(state, 0).recheckNanos();

        assertThat(recheckNanos).isBetween(1L, SECONDS.toNanos(8));
        assertThat(planner.decideCreation(state, recheckNanos).action()).isEqualTo(Action.CREATE);
    }

    @Test
    void createsNothingAtLimitOfOpenChunks() {
        var state = new State(List.of(), Protocols.MAX_OPEN_CHUNKS, Set.of(), 1, true, false, true);

        assertThat(planner.decideCreation(state, 0).action()).isEqualTo(Action.NONE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        *!123 !456 !123 | !456 | false
        *!123 !456 !123 | 457  | true
        *123 123 123    | 321  | false
        *123 123 123    | 124  | true
        *123 459 129    | 469  | false
        *123 459 129    | 456  | true
        """)
    void acceptsOnlyImprovement(String chunks, String candidate, boolean isExpected) {
        assertThat(planner.isImprovement(
                        createState(chunks, -1, true, false),
                        parseChunk(candidate).placement(),
                        0))
                .isEqualTo(isExpected);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        # case                    | chunks                                            | action       | zones
        no standby                | *123abc 456abc 123abc                             | SEEK_STANDBY | abc
        one zone left             | *123abc 456abc 123abc ~235bc ~134ac               | SEEK_STANDBY | c
        each zone omitted         | *123abc 456abc 123abc ~235bc ~134ac ~124ab        | NONE         | ''
        next switch ends standbys | *123abc ~235bc ~134ac ~124ab 456abc 123abc        | SEEK_STANDBY | abc
        last reserve is uncovered | *123abc 456abc 123abc ~235bc ~134ac ~124ab 456abc | SEEK_STANDBY | abc
        standby is no reserve     | *123abc 456abc ~235bc ~134ac ~124ab               | CREATE       | ''
        many zones                | *123abc 456def 123abc 456def                      | NONE         | ''
        """)
    void keepsReserveWithoutEachZone(String name, String chunks, Action expectedAction, String allowedZones) {
        ReservePlanner.Decision decision = planner.decideCreation(createState(chunks, -1, true, false), 0);

        assertThat(decision.action()).isEqualTo(expectedAction);
        assertThat(allowedZones).contains(decision.omittedZone());
    }

    @ParameterizedTest
    @CsvSource({"123abc", "!147b", "239bc"})
    void delaysNextStandbyAfterRefusal(String candidate) {
        State state = createState("*123abc 456abc 123abc ~134ac ~124ab", -1, true, false);

        assertThat(planner.isStandby(state, parseChunk(candidate).placement(), "a", 0))
                .isFalse();

        ReservePlanner.Decision decision = planner.decideCreation(state, 0);
        assertThat(decision.action()).isEqualTo(Action.NONE);
        assertThat(planner.decideCreation(state, decision.recheckNanos()).action())
                .isEqualTo(Action.SEEK_STANDBY);
    }

    @Test
    void seeksStandbysRarelyWhileRefusalsLast() {
        State state = createState("*123abc 456abc 123abc ~134ac ~124ab", -1, true, false);
        int requestCount = 0;
        for (long nowNanos = 0; nowNanos < Duration.ofMinutes(10).toNanos(); requestCount++) {
            assertThat(planner.decideCreation(state, nowNanos).action()).isEqualTo(Action.SEEK_STANDBY);
            planner.isStandby(state, parseChunk("123abc").placement(), "a", nowNanos);
            nowNanos = planner.decideCreation(state, nowNanos).recheckNanos();
        }

        assertThat(requestCount).isBetween(25, 80);
    }

    @Test
    void createsOnlyUrgentChunksJustAfterLossOfZone() {
        State state = createState("*235bc", -1, true, false);
        planner.recordZoneLoss(0);

        ReservePlanner.Decision decision = planner.decideCreation(state, 0);

        assertThat(decision.action()).isEqualTo(Action.NONE);
        assertThat(planner.decideCreation(createState("*235bc", -1, true, true), 0)
                        .action())
                .isEqualTo(Action.CREATE);
        assertThat(planner.decideCreation(state, decision.recheckNanos()).action())
                .isEqualTo(Action.CREATE);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        # case             | edit in ms | uncovered | urgent | action
        prompt leader      | 20         | -60000000 | false  | CREATE
        busy leader        | 500        | -60000000 | false  | NONE
        packets wait       | 500        | -60000000 | true   | CREATE
        chunk has grown    | 500        | 0         | false  | NONE
        chunk is too small | 500        | 1         | false  | CREATE
        """)
    void postponesReservesAfterSlowEdit(
            String name, long latencyMillis, long uncoveredBytes, boolean isUrgent, Action expectedAction) {
        State state = createState("*123", uncoveredBytes, true, isUrgent);
        planner.recordLeaderLatency(0, latencyMillis * 1_000_000);

        assertThat(planner.decideCreation(state, 0).action()).isEqualTo(expectedAction);
        assertThat(planner.decideCreation(state, SECONDS.toNanos(8)).action()).isEqualTo(Action.CREATE);
    }

    @Test
    void postponesNoReserveThatFastFeedNeedsForOutage() {
        planner.recordFlush(0, 0);
        planner.recordFlush(SECONDS.toNanos(1), 12_500_000);
        planner.recordLeaderLatency(SECONDS.toNanos(1), SECONDS.toNanos(1));

        assertThat(planner.decideCreation(createState("*123", -60_000_000, true, false), SECONDS.toNanos(1))
                        .action())
                .isEqualTo(Action.CREATE);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        # case          | chunks                             | bytes per second | urgent | regular chunks | standbys
        new recording   | *123abc                            | 1000000          | false  | 2              | true
        packets wait    | *123abc                            | 1000000          | true   | 1              | false
        no zones        | *123 456                           | 1000000          | false  | 1              | true
        slow feed       | *123abc 456abc ~235bc ~134ac ~124ab | 37500           | false  | 2              | true
        fast feed       | *123abc 456abc ~235bc ~134ac ~124ab | 1000000         | false  | 4              | true
        """)
    void requestsSeriesOfChunks(
            String name,
            String chunks,
            long bytesPerSecond,
            boolean isUrgent,
            int expectedCount,
            boolean expectsStandbys) {
        planner.recordFlush(0, 0);
        planner.recordFlush(SECONDS.toNanos(1), bytesPerSecond);

        ReservePlanner.Decision decision =
                planner.decideCreation(createState(chunks, -1, true, isUrgent), SECONDS.toNanos(1));

        assertThat(decision.regularCount()).isEqualTo(expectedCount);
        assertThat(decision.needsStandbys()).isEqualTo(expectsStandbys);
    }

    @Test
    void seeksOtherStandbysAtOnceAfterRefusal() {
        State state = createState("*123abc 456abc 123abc ~124ab", -1, true, false);
        planner.isStandby(state, parseChunk("123abc").placement(), "a", 0);

        for (int attempt = 0; attempt < 20; attempt++) {
            assertThat(planner.decideCreation(state, 0).omittedZone()).isEqualTo("b");
        }
    }

    private static State createState(String text, long uncoveredBytes, boolean isRecording, boolean isUrgent) {
        List<Chunk> chunks = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(text)
                .map(ReservePlannerTest::parseChunk)
                .toList();
        return new State(chunks, chunks.size(), Set.of(9L), uncoveredBytes, isRecording, false, isUrgent);
    }

    private static Chunk parseChunk(String text) {
        List<Long> memberIds = text.chars()
                .filter(Character::isDigit)
                .mapToObj(digit -> (long) digit - '0')
                .toList();
        List<String> zones = text.chars()
                .filter(Character::isLetter)
                .mapToObj(Character::toString)
                .toList();
        return new Chunk(
                new ChunkPlacement(memberIds, text.contains("!"), zones, text.contains("~")), !text.contains("*"));
    }
}
