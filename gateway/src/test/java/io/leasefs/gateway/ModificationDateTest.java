package io.leasefs.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.http.ModificationDate;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The dates of a path under different clocks of the leader and the gateway. All times are in seconds. */
class ModificationDateTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            /a.ts,   100.5, 101.9, 101.9,  99, false
            /a.ts,   100.5, 102,   102,   100, true
            /a.ts,   100.5, 100.6, 160,    99, false
            /a.ts,   100.5, 160,   90,     89, false
            /a.ts,   900,   100,   100,    99, false
            /a.m3u8, 100.5, 159,   159,    99, false
            /a.m3u8, 100.5, 160,   160,   100, true
            """)
    void sendsDateOnlyAfterBothClocksHavePassedIt(
            String path, double time, double leaderTime, double gatewayTime, double expectedDate, boolean isValid) {
        ModificationDate date = createDate(path, time, leaderTime, gatewayTime);

        assertThat(date.getRequiredDate()).isEqualTo(toInstant(expectedDate));
        assertThat(date.isIdentifiedBy(date.getRequiredDate())).isEqualTo(isValid);
        assertThat(date.isUnmodifiedSince(date.getRequiredDate())).isEqualTo(isValid);
    }

    /** The previous file had the date 100. A leader whose clock is 60 s behind replaced it 3 s later. */
    @Test
    void dateOfReplacedFileDoesNotValidateUnderLaggingLeader() {
        ModificationDate date = createDate("/a.ts", 43, 50, 110);

        assertThat(date.isUnmodifiedSince(toInstant(100))).isFalse();
        assertThat(date.isUnmodifiedSince(toInstant(110))).isTrue();
    }

    /** The previous file had the date 100. A leader whose clock was behind has logged the next second for its replacement. */
    @Test
    void dateOfReplacedFileDoesNotValidateAfterLeaderHasCaughtUp() {
        assertThat(createDate("/a.ts", 101, 110, 110).isUnmodifiedSince(toInstant(100)))
                .isFalse();
    }

    /** A listing showed the time 100.2, and the file was replaced at 100.7. */
    @Test
    void timeFromListingMissesReplacementInItsSecond() {
        assertThat(createDate("/a.ts", 100.7, 110, 110).isUnmodifiedSince(toInstant(100)))
                .isTrue();
    }

    private static ModificationDate createDate(String path, double time, double leaderTime, double gatewayTime) {
        return new ModificationDate(path, toInstant(time), false, toInstant(leaderTime), toInstant(gatewayTime));
    }

    private static Instant toInstant(double seconds) {
        return Instant.ofEpochMilli(Math.round(seconds * 1000));
    }
}
