package io.leasefs.benchmarks.scale;

import io.leasefs.benchmarks.emulation.SyntheticNamespace;
import io.leasefs.benchmarks.namespace.EditLoad;
import io.leasefs.benchmarks.store.LeaseFsStore;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.metadata.raft.LogLimits;
import java.io.Closeable;
import java.io.IOException;

/** Fills the log of a {@link ScaleCluster} to just below an image threshold. A quarter of the edits are renames in the largest directory. */
final class LogFill implements Closeable {
    private static final String DIRECTORY = "/fill";
    private static final int CLIENT_COUNT = 4;
    private static final int FILE_COUNT = 20_000;
    private static final int EDITS_PER_SECOND = 60_000;
    private static final double THRESHOLD_SHARE = 0.95;

    private final LeaseFsStore store;
    private final EditLoad load;
    private final long logBytes;

    /** Returns once the log is full. No image may have been written since the first start. */
    LogFill(ScaleCluster cluster) throws IOException, InterruptedException {
        cluster.printProgress("Filling the log");
        store = new LeaseFsStore(cluster.clientConfig);
        store.createDirectory(DIRECTORY);
        load = new EditLoad(store, DIRECTORY, CLIENT_COUNT, FILE_COUNT);
        load.addExistingFiles(store.getBlockingClient().listDirectory(SyntheticNamespace.ARCHIVE_PATH));
        long thresholdBytes = LogLimits.fromImageThreshold(MetadataNodeConfig.DEFAULT_IMAGE_THRESHOLD_BYTES)
                .scaleToImage(cluster.getLeaderServerStatus().getImageBytes())
                .imageThresholdBytes();
        load.startLoad(EDITS_PER_SECOND, (_, _) -> {});
        cluster.waitUntil(
                () -> cluster.getLeaderServerStatus().getLogBytes() >= THRESHOLD_SHARE * thresholdBytes,
                "the log is not full");
        load.stopLoad();
        logBytes = cluster.getLeaderServerStatus().getLogBytes();
    }

    long getLogBytes() {
        return logBytes;
    }

    /** Throws unless the effect of every edit is still there, and gives the renamed files their names back. */
    void verifyAndUndoEdits() throws IOException, InterruptedException {
        load.verifyAndDeleteFiles();
    }

    @Override
    public void close() throws IOException {
        load.close();
        store.close();
    }
}
