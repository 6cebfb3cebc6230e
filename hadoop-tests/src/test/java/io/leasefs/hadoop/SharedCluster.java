package io.leasefs.hadoop;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileContext;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.util.ShutdownHookManager;

/** The multi-process cluster that all tests of this module use, one test at a time. */
final class SharedCluster {
    static final int CHUNK_SIZE_BYTES = 4 << 20;

    /** The authority is a label that is not a valid host name. */
    static final URI FILE_SYSTEM_URI = URI.create("leasefs://test_label");

    private static final Supplier<LocalCluster> CLUSTER = Suppliers.memoize(SharedCluster::startCluster);

    private SharedCluster() {}

    static LocalCluster getCluster() {
        return CLUSTER.get();
    }

    static Configuration createConfiguration() {
        var configuration = new Configuration();
        configuration.set(
                "fs.leasefs.config", getCluster().getClientConfigFile().toString());
        return configuration;
    }

    static FileContext createFileContext() throws IOException {
        Configuration configuration = SharedCluster.createConfiguration();
        configuration.set("fs.AbstractFileSystem.leasefs.impl", "io.leasefs.hadoop.LeaseFsAbstractFileSystem");
        return FileContext.getFileContext(URI.create("leasefs://context"), configuration);
    }

    private static LocalCluster startCluster() {
        try {
            LocalCluster cluster = LocalCluster.startTemporary(
                    ClusterSettings.DEFAULT.withTls(true).withChunkSizeBytes(CHUNK_SIZE_BYTES));
            // The lower priority runs this hook after the one that closes Hadoop's cached file systems.
            ShutdownHookManager.get()
                    .addShutdownHook(() -> stopCluster(cluster), FileSystem.SHUTDOWN_HOOK_PRIORITY - 1);
            return cluster;
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static void stopCluster(LocalCluster cluster) {
        try {
            cluster.close();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
