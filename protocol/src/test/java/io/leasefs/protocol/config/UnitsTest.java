package io.leasefs.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnitsTest {
    @Test
    void parsesSizesAndDurations() {
        assertThat(Units.parseSize("4MiB")).isEqualTo(4 << 20);
        assertThat(Units.parseSize(" 1.5 KiB ")).isEqualTo(1536);
        assertThat(Units.parseSize("188")).isEqualTo(188);
        assertThat(Units.parseDuration("250ms")).isEqualTo(Duration.ofMillis(250));
        assertThat(Units.parseDuration("0.5s")).isEqualTo(Duration.ofMillis(500));
        assertThat(Units.parseDuration("5m")).isEqualTo(Duration.ofMinutes(5));
    }

    @Test
    void rejectsInvalidQuantitiesAndNamesThem() {
        for (String text : List.of("", "4MB", "-1", "0.5B", "1e3", "9999999999TiB", "MiB")) {
            assertThatThrownBy(() -> Units.parseSize(text))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining('"' + text + '"');
        }
        for (String text : List.of("10", "1sec", "-1s", "0.1ms", "99999999d")) {
            assertThatThrownBy(() -> Units.parseDuration(text))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining('"' + text + '"');
        }
    }

    @Test
    void formatsWithLargestExactUnit() {
        assertThat(Units.formatSize(0)).isEqualTo("0B");
        assertThat(Units.formatSize(1536)).isEqualTo("1536B");
        assertThat(Units.formatSize(64 << 20)).isEqualTo("64MiB");
        assertThat(Units.formatDuration(Duration.ofSeconds(90))).isEqualTo("90s");
    }
}
