package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.COPY;
import static io.leasefs.simulator.scenario.Messages.matchCommand;

import com.google.common.primitives.Bytes;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ListChunks;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A simulated cluster for one failure scenario, which ends with the checks of {@link GuaranteeChecker}. Each scenario
 * runs with as many seeds as the system property {@code leasefs.scenario.seedCount} says.
 */
@ParameterizedClass(name = "seed {0}")
@MethodSource("listSeeds")
public abstract class ScenarioFixture {
    static final String PATH = "/feeds/recording";
    static final MetadataSettings SETTINGS = ClusterOptions.DEFAULT.metadataSettings();
    static final int CHUNK_BYTES = (int) SETTINGS.chunkSizeBytes();

    @Parameter
    long seed;

    SimulatedCluster cluster;
    SimulatedNetwork network;

    /** A client that no scenario crashes or pauses. */
    SimulatedClient client;

    private GuaranteeChecker checker;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("leasefs.scenario.seedCount", 1));
    }

    @BeforeEach
    void startDefaultCluster() {
        startCluster(ClusterOptions.DEFAULT);
    }

    @AfterEach
    void checkGuarantees() throws IOException {
        checker.checkGuarantees();
    }

    /** Replaces the default cluster. */
    void startCluster(ClusterOptions options) {
        useCluster(SimulatedCluster.startCluster(seed, options));
    }

    void useCluster(SimulatedCluster startedCluster) {
        cluster = startedCluster;
        network = cluster.getNetwork();
        checker = new GuaranteeChecker(cluster);
        client = cluster.createClient();
    }

    Recording trackRecording(SimulatedClient writerClient, AsyncWriter writer) {
        var recording = new Recording(cluster, writerClient, writer);
        checker.addRecording(recording);
        return recording;
    }

    /** Creates an empty file with a writer on a new host, and a follower on another. */
    Recording createRecording(String path) throws IOException {
        SimulatedClient writerClient = cluster.createClient();
        Recording recording =
                trackRecording(writerClient, writerClient.createFile(path).getAsyncWriter());
        recording.followFile(
                cluster.waitForResult(cluster.createClient().getAsyncClient().openFile(path)));
        return recording;
    }

    /** Returns a recording at {@link #PATH} that has flushed {@code byteCount} bytes and has reserved its chunks. */
    Recording startRecording(int byteCount) throws IOException {
        Recording recording = createRecording(PATH);
        recording.flushBytes(byteCount);
        runForSeconds(1);
        return recording;
    }

    /** Returns a closed, fully replicated file. */
    Recording writeFile(String path, int byteCount) throws IOException {
        Recording recording = createRecording(path);
        recording.writeBytes(byteCount);
        recording.closeFile();
        waitForReplication(path);
        runForSeconds(1);
        return recording;
    }

    void runAdminCommand(AdminRequest.Builder command) throws IOException {
        cluster.waitForResult(client.getAsyncClient().runAdminCommand(command.build()));
    }

    void runForSeconds(long seconds) {
        cluster.runFor(Duration.ofSeconds(seconds));
    }

    void waitUntil(BooleanSupplier condition, long timeoutSeconds) {
        cluster.waitUntil(condition, Duration.ofSeconds(timeoutSeconds));
    }

    void waitForMatch(MessageRule rule) {
        waitUntil(() -> rule.getMatchCount() > 0, 10);
    }

    void waitForElement(List<?> elements) {
        waitUntil(() -> !elements.isEmpty(), 10);
    }

    void waitForReplication(String path) {
        waitUntil(() -> cluster.isFullyReplicated(path), 60);
    }

    /** Returns a list that grows by each matching message that is sent from now on. */
    List<Envelope> recordSends(Predicate<Envelope> predicate) {
        List<Envelope> envelopes = new ArrayList<>();
        network.observeSends(createRecorder(predicate, envelopes));
        return envelopes;
    }

    List<Envelope> recordDeliveries(Predicate<Envelope> predicate) {
        List<Envelope> envelopes = new ArrayList<>();
        network.observeDeliveries(createRecorder(predicate, envelopes));
        return envelopes;
    }

    /** Returns a list that grows by the result of each matching edit that commits from now on. */
    List<MetadataResponse> recordEdits(Predicate<Edit> predicate) {
        List<MetadataResponse> responses = new ArrayList<>();
        cluster.observeEdits((edit, response) -> {
            if (predicate.test(edit)) {
                responses.add(response);
            }
        });
        return responses;
    }

    /** Records the copies, and the deletions of replicas of chunks that hold bytes. */
    List<Envelope> recordRepairCommands() {
        return recordSends(COPY.or(matchCommand(command -> command.getDeletesList().stream()
                .anyMatch(
                        delete -> !cluster.getFile(delete.getFileId()).extents().isEmpty(delete.getChunkIndex())))));
    }

    CompletableFuture<Long> startRecovery() {
        return client.getAsyncClient().recoverLease(PATH);
    }

    ClusterStatus getLeaderStatus() throws IOException {
        return cluster.waitForResult(client.getAsyncClient().getClusterStatus());
    }

    SimulatedMetadataServer getFollower() {
        return listFollowers().getFirst();
    }

    List<SimulatedMetadataServer> listFollowers() {
        SimulatedMetadataServer leader = cluster.waitForLeader();
        return cluster.getMetadataServers().stream()
                .filter(server -> !server.equals(leader))
                .toList();
    }

    void promoteServer(SimulatedMetadataServer server) {
        waitUntil(() -> cluster.getLogGroup().electMember(server.getLogMember()), 10);
    }

    /** Returns the servers that the leader gives to readers of a chunk of the file at {@link #PATH}. */
    List<SimulatedChunkServer> listLocations(int chunkIndex) throws IOException {
        List<Long> storageIds = cluster
                .waitForResult(new DirectConnection(cluster, cluster.waitForLeader())
                        .sendRequest(MetadataRequest.newBuilder()
                                .setListChunks(ListChunks.newBuilder().setPath(PATH))))
                .getChunkList()
                .getSealedChunksList()
                .stream()
                .filter(chunk -> chunk.getChunkIndex() == chunkIndex)
                .findFirst()
                .orElseThrow()
                .getLocationsList()
                .stream()
                .map(ServerEndpoint::getStorageId)
                .toList();
        return cluster.getChunkServers().stream()
                .filter(server -> storageIds.contains(server.getStorageId()))
                .toList();
    }

    static SimulatedDisk getDisk(SimulatedChunkServer server) {
        return server.getDisks().getFirst();
    }

    static SimulatedDisk findDisk(SimulatedChunkServer server, byte[] pattern) {
        return server.getDisks().stream()
                .filter(disk -> disk.listFileSizes().keySet().stream()
                        .anyMatch(path -> Bytes.indexOf(disk.readFile(path), pattern) >= 0))
                .findFirst()
                .orElseThrow();
    }

    /** Flips a bit at {@code distance} from each stored copy of {@code pattern}. */
    public static void flipBit(SimulatedChunkServer server, byte[] pattern, int distance) {
        SimulatedDisk disk = findDisk(server, pattern);
        for (String path : disk.listFileSizes().keySet()) {
            int position = Bytes.indexOf(disk.readFile(path), pattern);
            if (position >= 0) {
                disk.flipBit(path, position + distance);
            }
        }
    }

    /** Returns the path of the file in which {@code server} stores {@code bytes}, synced or not. A journal, which keeps stale copies, comes last. */
    static Optional<String> findStoredBytes(SimulatedChunkServer server, byte[] bytes) {
        return getDisk(server).listFileSizes().keySet().stream()
                .filter(path -> Bytes.indexOf(getDisk(server).readFile(path), bytes) >= 0)
                .min(Comparator.comparing(path -> path.endsWith(".journal")));
    }

    private static Consumer<Envelope> createRecorder(Predicate<Envelope> predicate, List<Envelope> envelopes) {
        return envelope -> {
            if (predicate.test(envelope)) {
                envelopes.add(envelope);
            }
        };
    }
}
