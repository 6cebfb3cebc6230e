package io.leasefs.client.simulation;

import io.leasefs.client.ClientConfig;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedServers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** {@link SimulatedServers} with production clients, each on its own host. */
public final class SimulatedCluster extends SimulatedServers {
    private final List<SimulatedClient> clients = new ArrayList<>();

    /** Creates the servers, all of them down. */
    public SimulatedCluster(Scheduler scheduler, ClusterOptions options) {
        super(scheduler, options);
    }

    public static SimulatedCluster startCluster(long seed) {
        return startCluster(seed, ClusterOptions.DEFAULT);
    }

    /** Returns once a leader is elected and every chunk server is registered. */
    public static SimulatedCluster startCluster(long seed, ClusterOptions options) {
        var cluster = new SimulatedCluster(new Scheduler(seed), options);
        cluster.startServers();
        return cluster;
    }

    /** Makes the first log entry one of release 0.3.0, so that the cluster is upgraded but not finalized. Precedes the servers' start. */
    public void startLogWithPreviousRelease() {
        getLogGroup().setCommonFormatVersion(LogFormat.VERSION_7);
        observeEdits((_, _) -> getLogGroup().setCommonFormatVersion(LogFormat.CURRENT_VERSION));
    }

    public List<SimulatedClient> getClients() {
        return List.copyOf(clients);
    }

    /** Starts a client with the default configuration on a new host. */
    public SimulatedClient createClient() {
        return createClient(UnaryOperator.identity());
    }

    public SimulatedClient createClient(UnaryOperator<ClientConfig> configEditor) {
        SimulatedHost host = getNetwork().addHost("client-" + (clients.size() + 1));
        // The default size of the client's buffer depends on the JVM's heap, and a seed must not.
        ClientConfig config = configEditor.apply(ClientConfig.create(CLUSTER_ID, getMetadataAddresses())
                .withClientBufferBytes(512 << 20)
                .withToken(SimulatedCredentials.ROOT_TOKEN));
        SimulatedClient client = addNode(clients, new SimulatedClient(this, host, config));
        client.startProcess();
        return client;
    }

    /** Waits for {@code future}, and returns its value or throws its failure. */
    public <T> T waitForResult(CompletableFuture<T> future) throws LeaseFsException {
        waitUntil(future::isDone);
        if (future.isCompletedExceptionally()) {
            throw SimulatedClient.unwrapFailure(future.exceptionNow());
        }
        return future.resultNow();
    }
}
