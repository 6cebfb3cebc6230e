package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.ChunkServerFixture.PIPELINE_ID;
import static io.leasefs.chunkserver.ChunkServerFixture.VERSION;
import static io.leasefs.chunkserver.TestPackets.FILE_ID;
import static io.leasefs.protocol.wire.ErrorCode.GRANT_EXPIRED;
import static io.leasefs.protocol.wire.ErrorCode.PERMISSION_DENIED;
import static io.leasefs.testkit.SimulatedCredentials.GRANT_SIGNER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.chunkserver.access.GrantVerifier;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.security.GrantSigner;
import io.leasefs.protocol.wire.AccessGrant;
import io.leasefs.protocol.wire.AccessGrant.Scope;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.QueryReplica;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chunk servers honor only what the leader granted. */
final class GrantTest {
    private static final LogPosition POSITION = createPosition(1, 0);

    private final ChunkServerFixture fixture = new ChunkServerFixture(ChunkServerSettings.DEFAULT);

    @Test
    void acceptsOnlyIpAddressThatItsServerSigned() {
        var verifier = new GrantVerifier(
                new SimulatedNetwork(new Scheduler(1))
                        .addHost("server")
                        .startProcess()
                        .createLoop(),
                GRANT_SIGNER,
                POSITION);
        ByteString ipAddress = ByteString.copyFrom(new byte[] {127, 0, 0, 1});
        ServerEndpoint signed = verifier.signIpAddress(ServerEndpoint.newBuilder()
                .setAddress("store-1:7401")
                .setIpAddress(ipAddress)
                .build());

        assertThat(verifier.findAuthenticIpAddress(signed)).isEqualTo(ipAddress);
        assertThat(List.of(
                        signed.toBuilder().setIpAddress(ByteString.copyFrom(new byte[] {127, 0, 0, 2})),
                        signed.toBuilder().setAddress("store-2:7401"),
                        signed.toBuilder().clearIpSignature()))
                .allMatch(altered ->
                        verifier.findAuthenticIpAddress(altered.build()).isEmpty());
    }

    @Test
    void readNeedsUnalteredReadGrantForThatFile() {
        fixture.writeChunk(0, 100);
        assertThat(fixture.head.readChunk(0, PIPELINE_ID, VERSION, 100)).isNull();
        AccessGrant queryGrant = GRANT_SIGNER.signFileGrant(Scope.QUERY, FILE_ID, POSITION);

        for (AccessGrant grant : List.of(
                AccessGrant.getDefaultInstance(),
                queryGrant,
                queryGrant.toBuilder().setScope(Scope.READ).build(),
                fixture.readGrant.toBuilder().setLogIndex(7).build(),
                fixture.readGrant.toBuilder().setGeneration(7).build(),
                fixture.readGrant.toBuilder().clearSignature().build(),
                SimulatedCredentials.signReadGrant(FILE_ID + 1),
                SimulatedCredentials.signCreateGrant(fixture.describeCreate(0).build()),
                new GrantSigner(SimulatedCredentials.ROOT_TOKEN).signFileGrant(Scope.READ, FILE_ID, POSITION))) {
            fixture.readGrant = grant;
            assertThat(fixture.head.readChunk(0, PIPELINE_ID, VERSION, 100))
                    .as("%s", grant)
                    .isEqualTo(PERMISSION_DENIED);
        }
    }

    @Test
    void createGrantCoversOnlyItsFileEpochAndMembersAndOnlyTheHead() {
        CreateReplica create = fixture.describeCreate(0).build();
        AccessGrant grant = SimulatedCredentials.signCreateGrant(create);

        for (CreateReplica.Builder altered : List.of(
                create.toBuilder().setFileId(FILE_ID + 1),
                create.toBuilder().setVersion(VERSION + 1),
                create.toBuilder().setMemberIndex(2),
                create.toBuilder().setMembers(2, fixture.spare.getEndpoint()),
                create.toBuilder()
                        .setMembers(1, create.getMembers(1).toBuilder().setAddress(fixture.clientHost.getAddress())))) {
            assertThat(fixture.openWriter(altered, grant).failure.getCode()).isEqualTo(PERMISSION_DENIED);
        }
        assertThat(fixture.openWriter(create.toBuilder(), fixture.readGrant)
                        .failure
                        .getCode())
                .isEqualTo(PERMISSION_DENIED);

        assertThat(fixture.members).allMatch(member -> member.countReplicaFiles() == 0);
        assertThat(fixture.openWriter(create.toBuilder(), grant).isCreated).isTrue();
    }

    /** Metadata servers would refuse every report that lists such a replica. */
    @Test
    void refusesNegativeChunkIndexDespiteValidGrant() {
        assertThat(fixture.openWriter(fixture.describeCreate(-1)).isCreated).isFalse();
        assertThat(fixture.members).allMatch(member -> member.countReplicaFiles() == 0);
    }

    @Test
    void queryNeedsGrantForThatFile() {
        fixture.writeChunk(0, 100);
        List<PipelineResponse> responses = new ArrayList<>();
        SimulatedProcess peer = fixture.network.addHost("peer").startProcess();

        peer.connect(Protocols.PIPELINE, fixture.head.host.getAddress(), peer.createLoop(), new ConnectionListener<>() {
                    @Override
                    public void onMessage(PipelineResponse response, ByteBuf payload) {
                        responses.add(response);
                    }

                    @Override
                    public void onClose(Failure cause) {}
                })
                .send(PipelineRequest.newBuilder()
                        .setStreamId(1)
                        .setQuery(QueryReplica.newBuilder()
                                .setFileId(FILE_ID)
                                .setPipelineId(PIPELINE_ID)
                                .setGrant(SimulatedCredentials.signReadGrant(FILE_ID + 1)))
                        .build());

        fixture.waitUntil(() -> !responses.isEmpty());
        assertThat(responses.getFirst().getFailure().getCode()).isEqualTo(PERMISSION_DENIED);
    }

    @Test
    void refusesQueryWithExpiredGrant() {
        var verifier = new GrantVerifier(
                fixture.network.addHost("verifier").startProcess().createLoop(), GRANT_SIGNER, createPosition(0, 5));
        QueryReplica query = QueryReplica.newBuilder()
                .setFileId(FILE_ID)
                .setGrant(GRANT_SIGNER.signFileGrant(Scope.READ, FILE_ID, createPosition(0, 4)))
                .build();

        assertThat(verifier.findRefusal(query)).isNotNull();
    }

    @Test
    void grantExpiresOnlyAfterLogHasPassedItAndRestartDoesNotReviveIt() {
        var verifier = new GrantVerifier(
                fixture.network.addHost("verifier").startProcess().createLoop(), GRANT_SIGNER, createPosition(0, 5));
        assertThat(isExpired(verifier, createPosition(0, 4))).isTrue();

        verifier.recordPosition(createPosition(0, 10));
        assertThat(isExpired(verifier, createPosition(0, 9))).isTrue();
        fixture.scheduler.runFor(Duration.ofMinutes(5));
        verifier.recordPosition(createPosition(0, 11));
        verifier.recordPosition(createPosition(1, 3));
        assertThat(isExpired(verifier, createPosition(0, 10))).isFalse();

        for (int second = 0; second <= 2 * GrantVerifier.EXPIRY_DELAY.toSeconds(); second++) {
            fixture.scheduler.runFor(Duration.ofSeconds(1));
            verifier.recordPosition(createPosition(1, 3));
        }
        assertThat(isExpired(verifier, createPosition(0, 11))).isTrue();
        assertThat(isExpired(verifier, createPosition(1, 3))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiryWaitsForLeaderButNotForever(boolean doesLeaderReturn) {
        var verifier = new GrantVerifier(
                fixture.network.addHost("verifier").startProcess().createLoop(), GRANT_SIGNER, createPosition(0, 5));
        verifier.recordPosition(createPosition(0, 10));
        verifier.recordPosition(createPosition(0, 11));

        fixture.scheduler.runFor(Duration.ofSeconds(140));
        assertThat(isExpired(verifier, createPosition(0, 10))).isFalse();
        if (doesLeaderReturn) {
            verifier.recordPosition(createPosition(0, 11));
        }
        fixture.scheduler.runFor(Duration.ofSeconds(doesLeaderReturn ? 2 : 12));

        assertThat(isExpired(verifier, createPosition(0, 10))).isTrue();
    }

    @Test
    void serverThatIsCutOffFromLeaderStopsHonoringLaterGrantsUntilItReconnects() {
        var verifier = new GrantVerifier(
                fixture.network.addHost("verifier").startProcess().createLoop(), GRANT_SIGNER, createPosition(0, 5));
        verifier.recordPosition(createPosition(0, 10));

        fixture.scheduler.runFor(Duration.ofSeconds(140));
        assertThat(isExpired(verifier, createPosition(0, 20))).isFalse();
        fixture.scheduler.runFor(Duration.ofSeconds(12));
        assertThat(isExpired(verifier, createPosition(0, 20))).isTrue();

        verifier.recordPosition(createPosition(0, 20));
        assertThat(isExpired(verifier, createPosition(0, 20))).isFalse();
    }

    private static boolean isExpired(GrantVerifier verifier, LogPosition position) {
        Failure refusal = verifier.findRefusal(ReadRequest.newBuilder()
                .setFileId(FILE_ID)
                .setGrant(GRANT_SIGNER.signFileGrant(Scope.READ, FILE_ID, position))
                .build());
        return refusal != null && refusal.getCode() == GRANT_EXPIRED;
    }

    private static LogPosition createPosition(int generation, long index) {
        return LogPosition.newBuilder()
                .setGeneration(generation)
                .setIndex(index)
                .build();
    }
}
