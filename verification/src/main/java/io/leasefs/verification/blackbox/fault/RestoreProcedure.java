package io.leasefs.verification.blackbox.fault;

import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** A backup, the loss of every metadata disk, and the procedure of docs/guides/backup-and-restore.md. */
public final class RestoreProcedure {
    /** Writers continue in their reserved chunks for this long, so some acknowledged bytes are in no log. */
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(2);

    private final ProxiedCluster proxiedCluster;
    private final LocalCluster cluster;
    private final OperatorProcedure operator;
    private final String backupFile;

    public RestoreProcedure(ProxiedCluster proxiedCluster) {
        this.proxiedCluster = proxiedCluster;
        cluster = proxiedCluster.getCluster();
        operator = new OperatorProcedure(proxiedCluster, new Random(1), Duration.ZERO, System.err::println);
        backupFile = cluster.getDirectory().resolve("metadata.backup").toString();
    }

    public void takeBackup() throws IOException, InterruptedException {
        operator.retryCommand("backup", backupFile);
    }

    public void destroyMetadataServers() throws IOException, InterruptedException {
        LocalCluster.killNodes(cluster.getMetadataServers());
        for (LocalNode server : cluster.getMetadataServers()) {
            DirectoryFaults.emptyDirectory(server.getDataDirectory());
        }
        Thread.sleep(OUTAGE_DURATION);
    }

    /** Returns once the salvage has finished. The restored server restarts during it, as the procedure demands. */
    public void restoreBackup() throws IOException, InterruptedException {
        List<LocalNode> servers = cluster.getMetadataServers();
        LocalNode first = servers.getFirst();
        operator.retryCommand(
                "restore", backupFile, "--config", first.getConfigFile().toString());
        ProxiedCluster.writeMemberAddresses(first, List.of(first));
        cluster.startNode(first);
        ProxiedCluster.writeMemberAddresses(first, servers);
        cluster.startNodes(servers);
        operator.retryCommand("set-members", ProxiedCluster.joinAddresses(servers), "--timeout", "30s");
        first.kill();
        cluster.startNode(first);
        proxiedCluster.waitForCatchUp();
        operator.retryCommand("salvage", "--timeout", "2m");
    }
}
