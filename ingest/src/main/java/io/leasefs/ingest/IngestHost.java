package io.leasefs.ingest;

import io.leasefs.ingest.camera.CameraConnector;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.recorder.spool.SpoolStorage;
import java.io.IOException;
import java.util.concurrent.Executor;

/** The threads, spools and cameras of an ingest server's machine, which a simulation replaces. Thread-safe. */
public interface IngestHost extends CameraConnector {
    /** Returns a loop for one spool, so that a disk operation which hangs delays no other feed. */
    EventLoop createLoop();

    /** Ends a loop of {@link #createLoop}, which then ignores tasks. */
    void closeLoop(EventLoop loop);

    /** Runs each task without waiting for another. */
    Executor getDiskExecutor();

    /** Creates the spool if it does not exist. */
    SpoolStorage openSpool(String name) throws IOException;

    /** Deletes a closed spool with its files. */
    void deleteSpool(String name) throws IOException;
}
