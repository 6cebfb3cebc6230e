package io.leasefs.metadata.overview;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Finding;
import io.leasefs.protocol.wire.MemberOverview;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberZonesTest {
    /** A member without a {@code failure.domain} is written as "/". */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        # racks of chunk servers | metadata servers | expected cause
        a/1 b/1 c/1              | a/1 b c/9        | ''
        a/1 b/1 c/1              | a/1 a/2 c/1      | Zone a holds 2 of the 3
        a/1 b/1 c/1              | a a b b c        | ''
        a/1 b/1 c/1              | a b b b c        | Zone b holds 3 of the 5
        a/1 b/1 c/1              | / / /            | ''
        a/1 a/2 a/3              | a/1 a/2 a/3      | ''
        a/1 a/2 a/3              | a a a            | ''
        eu/a/1 eu/b/1 eu/c/1     | eu/a eu/a eu/b   | Zone eu/a holds 2 of the 3
        """)
    void warnsIfOneZoneHoldsMajority(String racks, String memberDomains, String expectedCause) {
        List<String> domains = Splitter.on(' ').splitToList(memberDomains);
        List<MemberOverview> members = new ArrayList<>();
        for (int index = 0; index < domains.size(); index++) {
            ClusterStatus.Builder status = ClusterStatus.newBuilder();
            status.getServerBuilder()
                    .setAddress("member:" + index)
                    .setIsLeader(index == 0)
                    .setFailureDomain(domains.get(index));
            for (int otherIndex = 0; otherIndex < domains.size(); otherIndex++) {
                status.getServerBuilder().addMemberAddresses("member:" + otherIndex);
            }
            Splitter.on(' ')
                    .split(racks)
                    .forEach(rack ->
                            status.getStorageBuilder().addServersBuilder().setFailureDomain(rack));
            members.add(MemberOverview.newBuilder()
                    .setAddress("member:" + index)
                    .setStatus(status)
                    .build());
        }

        List<String> causes = new Diagnosis(members, Instant.EPOCH)
                .listFindings().stream()
                        .map(Finding::getAlert)
                        .filter(alert -> alert.getKind().equals("metadata_majority_in_one_zone"))
                        .map(alert -> alert.getCause())
                        .toList();

        assertThat(causes).hasSize(expectedCause.isEmpty() ? 0 : 1).allMatch(cause -> cause.startsWith(expectedCause));
    }
}
