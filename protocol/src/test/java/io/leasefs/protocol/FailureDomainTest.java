package io.leasefs.protocol;

import static io.leasefs.protocol.FailureDomain.findCommonAncestor;
import static io.leasefs.protocol.FailureDomain.parse;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FailureDomainTest {
    @Test
    void ignoresEmptyLevels() {
        assertThat(parse("/east//rack-1/")).isEqualTo(parse("east/rack-1")).hasToString("east/rack-1");
        assertThat(parse("/")).isEqualTo(FailureDomain.ROOT);
    }

    @Test
    void comparesWholeLevelsFromTheOutermost() {
        assertThat(parse("east").contains(parse("east/rack-1"))).isTrue();
        assertThat(parse("east/rack-1").contains(parse("east/rack-1"))).isTrue();
        assertThat(parse("east/rack-1").contains(parse("east/rack-10"))).isFalse();
        assertThat(parse("east/rack-1").contains(parse("east"))).isFalse();
        assertThat(parse("east/rack-1").countSharedLevels(parse("west/rack-1"))).isZero();
    }

    @Test
    void findsInnermostCommonAncestor() {
        assertThat(findCommonAncestor(List.of(parse("east/hall-1/rack-1"), parse("east/hall-1/rack-2"))))
                .isEqualTo(parse("east/hall-1"));
        assertThat(findCommonAncestor(List.of(parse("east/rack-1"), parse("east/rack-1"), parse("west/rack-1"))))
                .isEqualTo(FailureDomain.ROOT);
    }
}
