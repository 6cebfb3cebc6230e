package io.leasefs.simulator.scenario;

import static io.leasefs.protocol.security.Permission.ADMIN;
import static io.leasefs.protocol.security.Permission.READ;
import static io.leasefs.protocol.security.Permission.WRITE;
import static io.leasefs.protocol.wire.ErrorCode.PERMISSION_DENIED;
import static io.leasefs.protocol.wire.ErrorCode.UNAUTHENTICATED;
import static io.leasefs.simulator.scenario.Messages.matchDestination;
import static io.leasefs.simulator.scenario.Messages.matchSource;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.TextFormat;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.protocol.PacketHeader;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.error.AlreadyExistsException;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.error.UnauthenticatedException;
import io.leasefs.protocol.pipeline.PipelinePool;
import io.leasefs.protocol.pipeline.WriteStream;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.AccessGrant;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.TokenRecord;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.SimulatedProcess;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a token permits, and how its revocation reaches writers, readers and later leaders. */
final class AccessControlTest extends ScenarioFixture {
    private static final String OWN_PATH = "/cameras/1/video";
    private static final String OTHER_PATH = "/cameras/10/secret-name";
    private static final CreateOptions WITH_PARENTS = CreateOptions.DEFAULT.withCreateParents(true);

    private int tokenCount;

    @Test
    void refusesEveryRequestTypeButPingWithoutValidToken() throws IOException {
        var connection = new DirectConnection(cluster, cluster.waitForLeader());
        for (Token token : List.of(Token.NONE, SimulatedCredentials.createToken(99))) {
            for (FieldDescriptor field :
                    MetadataRequest.getDescriptor().getOneofs().getFirst().getFields()) {
                MetadataRequest.Builder request = MetadataRequest.newBuilder();
                request.setField(field, request.getField(field));

                MetadataResponse response = cluster.waitForResult(connection.sendRequest(token, request));

                assertThat(response.getFailure().getCode())
                        .as(field.getName())
                        .isEqualTo(request.hasPing() ? ErrorCode.ERROR_CODE_UNSPECIFIED : UNAUTHENTICATED);
            }
        }
    }

    @Test
    void everyServerRefusesEveryAdminCommandWithoutAdminPermission() throws IOException {
        Token token = createToken("all-files", "/", READ, WRITE);
        runForSeconds(1);
        for (SimulatedMetadataServer server : cluster.getMetadataServers()) {
            var connection = new DirectConnection(cluster, server);
            for (FieldDescriptor field : AdminRequest.getDescriptor().getFields()) {
                AdminRequest.Builder command = AdminRequest.newBuilder();
                var request = MetadataRequest.newBuilder().setAdmin(command.setField(field, command.getField(field)));

                assertThat(cluster.waitForResult(connection.sendRequest(token, request))
                                .getFailure()
                                .getMessage())
                        .as(field.getName())
                        .contains("lacks the admin permission");
            }
        }
    }

    @Test
    void refusesEveryRouteToFileOfAnotherToken() throws IOException {
        Recording otherRecording = createRecording(OTHER_PATH);
        otherRecording.flushBytes(1000);
        Token token = createToken("camera", "/cameras/1", READ, WRITE);
        writeFile(OWN_PATH, 10);
        long ownSessionId = sendRequest(token, "open_session {}").getSession().getSessionId();
        long otherSessionId = otherRecording.getFile().lease().sessionId();
        String file = "file_id: " + otherRecording.getFileId();
        String lease =
                "{ %s epoch: %d }".formatted(file, otherRecording.getFile().epoch());
        var requests = new ArrayList<>(List.of(
                "stat_path: OTHER",
                "list { path: '/cameras' }",
                "list { path: OTHER include_health: true }",
                "list_trash { path: '/cameras' }",
                "retention_path: OTHER",
                "list_chunks { path: OTHER }",
                "list_chunks { path: OTHER is_status_only: true }",
                "list_chunks { " + file + " }",
                "list_chunks { " + file + " is_status_only: true }",
                "list_chunks { " + file + " accepts_replaced: true }",
                "stat_entry { directory_id: 1 name: 'cameras' }",
                "stat_entry { directory_id: %d }"
                        .formatted(otherRecording.getFile().parentId()),
                "list { directory_id: %d }".formatted(otherRecording.getFile().parentId()),
                "allocate { lease " + lease + " }",
                "report_bad_replica { " + file + " }",
                "renew_session_id: " + otherSessionId,
                "close_session_id: " + otherSessionId,
                "edit { session_id: %d request_id: 99 lowest_pending_request_id: 99 abandon %s }"
                        .formatted(otherSessionId, lease),
                "edit { session_id: %d request_id: 1 create { path: OWN } }".formatted(otherSessionId),
                "list_tokens_after_name: ''"));
        for (String edit : List.of(
                "make_directory { path: '/cameras/2' }",
                "create { path: OTHER overwrite: true publish_on_close: true }",
                "append_path: OTHER",
                "recover_path: OTHER",
                "rename { source_path: OTHER target_path: OWN overwrite: true }",
                "rename { source_path: OWN target_path: OTHER overwrite: true }",
                "delete { path: '/cameras' recursive: true }",
                "restore { path: OTHER target_path: OWN }",
                "restore { path: OWN target_path: OTHER }",
                "empty_trash { path: '/cameras' }",
                "set_retention { path: '/cameras/1' }")) {
            requests.add("edit { session_id: %d request_id: 1 %s }".formatted(ownSessionId, edit));
        }

        for (String request : requests) {
            Failure failure = sendRequest(token, request).getFailure();
            assertThat(failure.getCode()).as(request).isEqualTo(PERMISSION_DENIED);
            assertThat(failure.getMessage().contains("secret-name")).as(request).isEqualTo(request.contains("OTHER"));
        }
        assertThat(sendRequest(token, "stat_path: '/cameras/1/../10'")
                        .getFailure()
                        .getCode())
                .isEqualTo(ErrorCode.INVALID_ARGUMENT);
        int requestId = 0;
        for (String operation : List.of("add_chunks", "seal_chunks", "close")) {
            for (String namedLease : List.of(lease, "{ " + file + " }")) {
                String request = "edit { session_id: %d request_id: %d %s { lease %s } }"
                        .formatted(ownSessionId, ++requestId, operation, namedLease);
                assertThat(sendRequest(token, request).getFailure().getMessage())
                        .as(request)
                        .isNotEmpty()
                        .doesNotContain("secret-name");
            }
        }
        otherRecording.flushBytes(2 * CHUNK_BYTES);
        otherRecording.closeFile();
    }

    @Test
    void refusesEditInSessionThatAnotherTokenIsAboutToOpen() throws IOException {
        Token token = createToken("camera", "/cameras/1", WRITE);
        long nextSessionId = sendRequest(token, "open_session {}").getSession().getSessionId() + 1;
        var connection = new DirectConnection(cluster, cluster.waitForLeader());

        var opening = connection.sendRequest(parseRequest("open_session {}"));
        var closing = connection.sendRequest(token, parseRequest("close_session_id: " + nextSessionId));

        assertThat(cluster.waitForResult(opening).getSession().getSessionId()).isEqualTo(nextSessionId);
        assertThat(cluster.waitForResult(closing).hasFailure()).isTrue();
        assertThat(cluster.getCommittedState().getSessions().hasSession(nextSessionId))
                .isTrue();
    }

    @Test
    void separatesReadFromWrite() throws IOException {
        Token writeToken = createToken("camera", "/cameras/1", WRITE);
        SimulatedClient camera = createClient(writeToken);
        SimulatedClient viewer = createClient(createToken("viewer", "/cameras", READ));
        Recording recording = trackRecording(camera, camera.createFile(OWN_PATH).getAsyncWriter());
        recording.flushBytes(1000);

        assertThat(camera.getStatus(OWN_PATH).length()).isEqualTo(1000);
        assertThat(sendRequest(writeToken, "list_chunks { path: OWN is_status_only: true }")
                        .getChunkList()
                        .getGrant()
                        .getScope())
                .isEqualTo(AccessGrant.Scope.QUERY);
        assertFailure(camera.getAsyncClient().openFile(OWN_PATH), PermissionDeniedException.class);
        assertFailure(camera.getAsyncClient().listDirectory("/cameras/1"), PermissionDeniedException.class);
        assertThat(viewer.readFile(OWN_PATH)).isEqualTo(recording.getWrittenBytes());
        assertFailure(viewer.getAsyncClient().deletePath(OWN_PATH, false), PermissionDeniedException.class);
        assertFailure(viewer.getAsyncClient().recoverLease(OWN_PATH), PermissionDeniedException.class);
        assertThat(cluster.waitForResult(viewer.getAsyncClient().getClusterStatus())
                        .getAllFields()
                        .keySet())
                .map(FieldDescriptor::getName)
                .containsExactly("server", "storage", "is_restricted");
        assertThat(camera.recoverLease(OWN_PATH)).isEqualTo(1000);
    }

    @Test
    void revocationEndsOnlyItsOwnLeasesInSharedClientAndSurvivesFailover() throws IOException {
        AsyncClient gateway = createClient(Token.NONE).getAsyncClient();
        AsyncClient revoked = gateway.withToken(createToken("revoked", "/cameras/1", WRITE));
        AsyncClient kept = gateway.withToken(createToken("kept", "/cameras/10", WRITE));
        Recording revokedRecording =
                trackRecording(client, cluster.waitForResult(revoked.createFile(OWN_PATH, WITH_PARENTS)));
        Recording keptRecording =
                trackRecording(client, cluster.waitForResult(kept.createFile(OTHER_PATH, WITH_PARENTS)));
        revokedRecording.flushBytes(1000);
        keptRecording.flushBytes(1000);

        cluster.waitForResult(client.getAsyncClient().revokeToken("revoked"));
        cluster.crashLeader();
        waitUntil(() -> cluster.isFileClosed(OWN_PATH), 60);

        assertFailure(revokedRecording.startFlush(1000), LeaseLostException.class);
        assertFailure(revoked.appendFile(OWN_PATH), UnauthenticatedException.class);
        assertThat(client.readFile(OWN_PATH)).hasSize(1000);
        keptRecording.flushBytes(5 * CHUNK_BYTES);
        keptRecording.closeFile();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revocationEndsWriteStreamOfChunkThatWasNeverLogged(boolean isDataReported) throws IOException {
        Token token = createToken("camera", "/cameras/1", WRITE);
        SimulatedClient camera = createClient(token);
        Recording recording = trackRecording(camera, camera.createFile(OWN_PATH).getAsyncWriter());
        long fileId = recording.getFileId();
        long epoch = recording.getFile().epoch();
        Pipeline pipeline = sendRequest(token, "allocate { lease { file_id: %d epoch: %d } }".formatted(fileId, epoch))
                .getPipeline();
        SimulatedProcess process = network.addHost("writer").startProcess();
        List<Failure> failures = new ArrayList<>();
        WriteStream stream = new PipelinePool(process.createLoop(), process)
                .openWriteStream(
                        CreateReplica.newBuilder()
                                .setFileId(fileId)
                                .setChunkIndex(100)
                                .setVersion(epoch)
                                .setPipelineId(1)
                                .setCapacityBytes(CHUNK_BYTES)
                                .addAllMembers(pipeline.getMembersList())
                                .setGrant(pipeline.getGrant())
                                .build(),
                        new WriteStream.Listener() {
                            @Override
                            public void onCreated() {}

                            @Override
                            public void onAcknowledged(Progress progress) {}

                            @Override
                            public void onFailure(Failure failure) {
                                failures.add(failure);
                            }
                        });
        runForSeconds(1);
        ByteBuf packet = process.getAllocator().buffer().writeZero(Packets.VERSION_1_HEADER_BYTES + 10);
        Packets.setHeader(packet, 0, new PacketHeader(fileId, Packets.NO_EPOCH, 0, 10, true));
        stream.appendPackets(packet);
        runForSeconds(1);
        if (isDataReported) {
            cluster.getChunkServers()
                    .forEach(server -> network.resetConnections(
                            server.getHost(), cluster.waitForLeader().getHost()));
            runForSeconds(5);
        }
        assertThat(failures).isEmpty();

        cluster.waitForResult(client.getAsyncClient().revokeToken("camera"));

        waitUntil(() -> !failures.isEmpty(), 60);
        // Unlogged data is kept until its file is deleted.
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(OWN_PATH, false));
    }

    @Test
    void viewNeverUsesTokenOfItsParentAndEndsOnlyIdleSessions() throws IOException {
        AsyncClient root = client.getAsyncClient();
        assertFailure(root.withToken(Token.fromText("")).getStatus("/"), UnauthenticatedException.class);
        assertFailure(root.withToken(Token.fromText("x")).createDirectory("/x", false), UnauthenticatedException.class);
        AsyncClient camera = root.withToken(createToken("camera", "/cameras/1", WRITE));

        for (int round = 0; round < 2; round++) {
            Recording recording =
                    trackRecording(client, cluster.waitForResult(camera.createFile(OWN_PATH + round, WITH_PARENTS)));
            cluster.waitForResult(camera.close());
            runForSeconds(60);
            recording.flushBytes(1000);
            recording.closeFile();
            waitUntil(() -> cluster.getCommittedState().getSessions().getSessionCount() == 0, 10);
        }
    }

    @Test
    void openReaderRenewsItsGrantUnlessTokenIsRevokedOrFileHasLeftItsPrefix() throws IOException {
        byte[] bytes = writeFile("/kept", 1000).getWrittenBytes();
        writeFile("/revoked", 1000);
        writeFile("/moved", 1000);
        var readers = new LinkedHashMap<String, AsyncReader>();
        for (String name : List.of("kept", "revoked", "moved")) {

            readers.put(
                    name,
                    cluster.waitForResult(createClient(createToken(name, "/" + name, READ))
                            .getAsyncClient()
                            .openFile("/" + name)));
        }
        // No clock takes part in expiry.
        cluster.getChunkServers().forEach(server -> server.getHost().shiftWallClock(Duration.ofDays(-400)));

        cluster.waitForResult(client.getAsyncClient().revokeToken("revoked"));
        cluster.waitForResult(client.getAsyncClient().renamePath("/moved", "/evidence", false));
        runForSeconds(62);

        ByteBuffer buffer = ByteBuffer.allocate(1000);
        assertFailure(readers.get("revoked").read(0, buffer), UnauthenticatedException.class);
        assertFailure(readers.get("moved").read(0, buffer), PermissionDeniedException.class);
        cluster.waitForResult(readers.get("kept").read(0, buffer));
        assertThat(buffer.array()).isEqualTo(bytes);
    }

    /** The follower's lists are held, as a revoked client would ignore their refusals. */
    @Test
    void revokedFollowerStopsSeeingFlushesAndOtherFollowerSeesEachAtOnce() throws IOException {
        Recording recording = startRecording(100);
        SimulatedClient revokedClient = createClient(createToken("revoked", "/", READ));
        AsyncReader revokedReader =
                cluster.waitForResult(revokedClient.getAsyncClient().openFile(PATH));
        AsyncReader keptReader = cluster.waitForResult(
                createClient(createToken("kept", "/", READ)).getAsyncClient().openFile(PATH));
        var _ = revokedReader.waitForData(Long.MAX_VALUE);
        runForSeconds(1);
        cluster.getMetadataServers()
                .forEach(server ->
                        network.holdMessages(matchSource(revokedClient).and(matchDestination(server))));
        cluster.waitForResult(client.getAsyncClient().revokeToken("revoked"));

        for (int length = 100; length < 170; length++) {
            cluster.waitForResult(client.getAsyncClient().createDirectory("/" + length, false));
            CompletableFuture<Long> wait = keptReader.waitForData(length);
            runForSeconds(1);
            recording.flushBytes(1);
            cluster.runFor(Duration.ofMillis(20));
            assertThat(wait).isCompletedWithValue(length + 1L);
        }

        CompletableFuture<Long> revokedWait = revokedReader.waitForData(169);
        runForSeconds(1);
        assertThat(revokedWait).isNotCompleted();
    }

    @Test
    void replacedFileIsListedOnRequestToTokenThatCoversItsLastPath() throws IOException {
        String file = "file_id: " + writeFile(OWN_PATH, 10).getFileId();
        String deletedFile = "file_id: " + writeFile("/cameras/1/deleted", 10).getFileId();
        writeFile("/replacement", 20);
        cluster.waitForResult(client.getAsyncClient().renamePath("/replacement", OWN_PATH, true));
        cluster.waitForResult(client.getAsyncClient().deletePath("/cameras/1/deleted", false));
        Token token = createToken("own", "/cameras/1", READ);
        String request = "list_chunks { %s accepts_replaced: true }";

        assertThat(sendRequest(token, request.formatted(file)).getChunkList().getSealedLength())
                .isEqualTo(10);
        for (String text : List.of("list_chunks { " + file + " }", request.formatted(deletedFile))) {
            assertThat(sendRequest(token, text).getFailure().getCode()).isEqualTo(ErrorCode.NOT_FOUND);
        }
        for (Token refusedToken :
                List.of(createToken("other", "/cameras/10", READ), createToken("writer", "/", WRITE))) {
            assertThat(sendRequest(refusedToken, request.formatted(file))
                            .getFailure()
                            .getCode())
                    .isEqualTo(PERMISSION_DENIED);
        }
        cluster.waitForResult(client.getAsyncClient().emptyTrash("/"));
        assertThat(sendRequest(token, request.formatted(file)).getFailure().getCode())
                .isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void deposedLeaderDoesNotCallNewTokenUnknown() throws IOException {
        SimulatedMetadataServer oldLeader = cluster.waitForLeader();
        network.partitionHosts(
                List.of(oldLeader.getHost()),
                listFollowers().stream().map(SimulatedNode::getHost).toList());
        waitUntil(() -> !cluster.findLeader().orElse(oldLeader).equals(oldLeader), 60);
        Token token = createToken("new", "/", READ);

        var response = new DirectConnection(cluster, oldLeader).sendRequest(token, parseRequest("stat_path: '/'"));

        assertThat(cluster.waitForResult(response).getFailure().getCode()).isEqualTo(ErrorCode.NOT_LEADER);
    }

    @Test
    void refusesInvalidTokensAndListsManyPages() throws IOException {
        AsyncClient admin = client.getAsyncClient().withToken(createToken("admin", "/", ADMIN));
        assertThatThrownBy(() -> createToken("admin", "/", READ)).isInstanceOf(AlreadyExistsException.class);
        assertThatThrownBy(() -> createToken("root", "/", READ)).isInstanceOf(AlreadyExistsException.class);
        assertThatThrownBy(() -> createToken("limited", "/cameras", ADMIN)).hasMessageContaining("must be /");
        assertThatThrownBy(() -> createToken("a\nb", "/", READ)).hasMessageContaining("name");
        assertThatThrownBy(() -> createToken("relative", "cameras", READ)).hasMessageContaining("start with /");
        for (int index = 0; index < 100; index++) {
            createToken("camera-" + index, "/directory".repeat(400), READ);
        }

        assertThat(cluster.waitForResult(admin.listTokens()))
                .map(TokenRecord::getName)
                .hasSize(101)
                .doesNotHaveDuplicates()
                .isSorted();
    }

    /** The follower cannot tell a revocation that it has yet to apply from one in lost edits. */
    @ParameterizedTest
    @ValueSource(strings = {"get_status {}", "admin { read_audit {} }", "admin { override_vote_gate {} }"})
    void followerThatLacksEditsKnownToChunkServersServesOnlyRootToken(String request) throws IOException {
        Token revokedToken = createToken("revoked", "/", Permission.ADMIN);
        Token validToken = createToken("valid", "/", Permission.ADMIN);
        runForSeconds(1);
        SimulatedMetadataServer follower = getFollower();
        var connection = new DirectConnection(cluster, follower);
        follower.getLogMember().setApplyStalled(true);
        cluster.waitForResult(client.getAsyncClient().revokeToken("revoked"));
        runForSeconds(5);

        Failure failure = cluster.waitForResult(connection.sendRequest(revokedToken, parseRequest(request)))
                .getFailure();

        assertThat(failure.getCode()).isEqualTo(ErrorCode.NOT_LEADER);
        assertThat(failure.getMessage()).contains("may lack this token's revocation");
        assertThat(cluster.waitForResult(connection.sendRequest(parseRequest("get_status {}")))
                        .hasClusterStatus())
                .isTrue();
        follower.getLogMember().setApplyStalled(false);
        runForSeconds(1);
        assertThat(cluster.waitForResult(connection.sendRequest(validToken, parseRequest("get_status {}")))
                        .hasClusterStatus())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"get_status {}", "admin { read_audit {} }", "admin { forget_gateway_name: 'a' }"})
    void serverWithoutLeaderAcceptsOnlyRootToken(String request) throws IOException {
        Token revokedToken = createToken("revoked", "/", Permission.ADMIN);
        runForSeconds(1);
        SimulatedMetadataServer follower = getFollower();
        follower.getLogMember().setApplyStalled(true);
        cluster.getChunkServers().forEach(SimulatedNode::crashProcess);
        cluster.waitForResult(client.getAsyncClient().revokeToken("revoked"));
        cluster.getMetadataServers().stream()
                .filter(server -> !server.equals(follower))
                .forEach(SimulatedNode::crashProcess);
        runForSeconds(5);
        var connection = new DirectConnection(cluster, follower);

        assertThat(cluster.waitForResult(connection.sendRequest(revokedToken, parseRequest(request)))
                        .getFailure()
                        .getMessage())
                .contains("reaches no leader", "use the root token");
        assertThat(cluster.waitForResult(connection.sendRequest(parseRequest(request)))
                        .hasFailure())
                .isFalse();
    }

    /** The request waits in the socket, so it arrives while the server still has its old leader address. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumedServerRefusesTokenThatWasRevokedDuringItsPause(boolean isLeaderPaused) throws IOException {
        Token revokedToken = createToken("revoked", "/", Permission.ADMIN);
        runForSeconds(1);
        SimulatedMetadataServer server = isLeaderPaused ? cluster.waitForLeader() : getFollower();
        var connection = new DirectConnection(cluster, server);
        cluster.waitForResult(connection.sendRequest(parseRequest("get_status {}")));
        cluster.getChunkServers().forEach(SimulatedNode::crashProcess);
        server.getHost().pauseProcess();
        cluster.waitForResult(client.getAsyncClient().revokeToken("revoked"));
        cluster.getMetadataServers().stream()
                .filter(other -> !other.equals(server))
                .forEach(SimulatedNode::crashProcess);

        CompletableFuture<MetadataResponse> response =
                connection.sendRequest(revokedToken, parseRequest("get_status {}"));
        runForSeconds(1);
        server.getHost().resumeProcess();

        assertThat(cluster.waitForResult(response).getFailure().getMessage()).contains("use the root token");
    }

    @Test
    void onlyRootTokenOverridesVoteGate() throws IOException {
        String request = "admin { override_vote_gate {} }";

        assertThat(sendRequest(createToken("admin", "/", Permission.ADMIN), request)
                        .getFailure()
                        .getMessage())
                .contains("use the root token");
        assertThat(sendRequest(SimulatedCredentials.ROOT_TOKEN, request).hasFailure())
                .isFalse();
    }

    @Test
    void statusOfOnlyTheServerOmitsTheChunkServers() throws IOException {
        ClusterStatus status = sendRequest(SimulatedCredentials.ROOT_TOKEN, "get_status {} is_server_status_only: true")
                .getClusterStatus();

        assertThat(status.getServer().getIsLeader()).isTrue();
        assertThat(status.hasStorage()).isFalse();
    }

    private Token createToken(String name, String prefix, Permission... permissions) throws IOException {
        Token token = SimulatedCredentials.createToken(100L + tokenCount++);
        TokenRecord record = Permission.createRecord(name, token.computeHash(), Set.of(permissions), List.of(prefix));
        cluster.waitForResult(client.getAsyncClient()
                .runAdminCommand(
                        AdminRequest.newBuilder().setCreateToken(record).build()));
        return token;
    }

    private SimulatedClient createClient(Token token) {
        return cluster.createClient(config -> config.withToken(token));
    }

    private MetadataResponse sendRequest(Token token, String text) throws IOException {
        return cluster.waitForResult(
                new DirectConnection(cluster, cluster.waitForLeader()).sendRequest(token, parseRequest(text)));
    }

    private static MetadataRequest.Builder parseRequest(String text) throws IOException {
        return TextFormat.parse(
                text.replace("OTHER", "'" + OTHER_PATH + "'").replace("OWN", "'" + OWN_PATH + "'"),
                MetadataRequest.class)
                .toBuilder();
    }

    private void assertFailure(CompletableFuture<?> future, Class<? extends LeaseFsException> expectedType) {
        assertThatThrownBy(() -> cluster.waitForResult(future)).isInstanceOf(expectedType);
    }
}
