package io.leasefs.metadata.overview;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MemberOverview;
import io.leasefs.protocol.wire.MetadataServerStatus;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LagFindingTest {
    @ParameterizedTest
    @CsvSource({"true, metadata_server_unreachable", "false, metadata_server_behind"})
    void followerThatIsBehindHasOneFinding(boolean isSilent, String expectedKind) {
        MetadataServerStatus.Builder leaderStatus = MetadataServerStatus.newBuilder()
                .setIsLeader(true)
                .addAlerts(Alert.newBuilder()
                        .setKind("metadata_server_behind")
                        .setCause("Metadata server b:1 has not confirmed log index 5"));
        MemberOverview leader = MemberOverview.newBuilder()
                .setAddress("a:1")
                .setStatus(ClusterStatus.newBuilder().setServer(leaderStatus))
                .build();
        MemberOverview.Builder follower = MemberOverview.newBuilder().setAddress("b:1");
        if (isSilent) {
            follower.setFailure(Failure.getDefaultInstance());
        } else {
            follower.setStatus(ClusterStatus.getDefaultInstance());
        }

        assertThat(new Diagnosis(List.of(leader, follower.build()), Instant.EPOCH).listFindings())
                .map(finding -> finding.getAlert().getKind())
                .filteredOn(kind -> kind.startsWith("metadata_server"))
                .containsExactly(expectedKind);
    }
}
