package io.leasefs.benchmarks.scale;

import io.leasefs.benchmarks.namespace.EditLoad;
import io.leasefs.benchmarks.namespace.EditRecorder;
import io.leasefs.benchmarks.store.LeaseFsStore;
import java.io.Closeable;
import java.io.IOException;

/** A running {@link EditLoad} on a {@link ScaleCluster}. */
final class BackgroundEdits implements Closeable {
    private static final String DIRECTORY = "/load";
    private static final int CLIENT_COUNT = 4;
    private static final int FILE_COUNT = 2000;

    private final EditRecorder recorder = new EditRecorder();
    private final LeaseFsStore store;
    private final EditLoad load;

    BackgroundEdits(ScaleCluster cluster, int editsPerSecond) throws IOException {
        store = new LeaseFsStore(cluster.clientConfig);
        store.createDirectory(DIRECTORY);
        load = new EditLoad(store, DIRECTORY, CLIENT_COUNT, FILE_COUNT);
        load.startLoad(editsPerSecond, recorder);
    }

    EditRecorder.Summary takeSummary() {
        return recorder.takeSummary();
    }

    /** Throws unless every edit has succeeded and its effect is still there. */
    void stopAndVerify() throws IOException, InterruptedException {
        load.stopLoad();
        load.verifyAndDeleteFiles();
    }

    @Override
    public void close() throws IOException {
        load.close();
        store.close();
    }
}
