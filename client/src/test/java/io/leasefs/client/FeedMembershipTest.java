package io.leasefs.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedMembershipTest {
    @ParameterizedTest
    @CsvSource({
        "/cameras/17/2027/01/08/10.ts, /cameras/17/*.ts",
        "/cam2027-20270108T100000.mp4, /cam2027-*.mp4",
        "/gate/2027-01-08/1000_001.ts, /gate/*.ts",
        "/gate/1799414838.mkv, /gate/*.mkv",
        "/cam1/part-007.ts, /cam1/part-*.ts",
        "/cameras/cam17.ts, /cameras/cam17.ts"
    })
    void masksOnlyTimeOrSequenceNumber(String path, String expectedName) {
        assertThat(FeedMembership.deriveFeedName(path)).isEqualTo(expectedName);
    }

    @Test
    void parsesNameAsAbsolutePath() {
        assertThat(FeedNames.parseName("gate")).isEqualTo("/gate");
        assertThat(FeedNames.parseName("/cameras/7")).isEqualTo("/cameras/7");
        for (String text : List.of("", "/", "/lot/*", "/a/../b", "x".repeat(256))) {
            assertThatIllegalArgumentException().as(text).isThrownBy(() -> FeedNames.parseName(text));
        }
    }

    @Test
    void masksLongNumberAfterDateWithoutStackOverflow() {
        assertThat(FeedMembership.deriveFeedName("/2027-01-08" + "/1".repeat(100_000) + ".ts"))
                .isEqualTo("/*.ts");
    }
}
