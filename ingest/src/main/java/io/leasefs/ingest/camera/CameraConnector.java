package io.leasefs.ingest.camera;

import io.leasefs.protocol.FeedSource;

/** Opens connections to cameras. */
public interface CameraConnector {
    /**
     * Returns at once, and a failure ends the connection.
     *
     * @param wakeUp runs on any thread when the connection has ended, or when its buffer should be read without delay
     */
    CameraConnection connectCamera(FeedSource source, RemuxOptions options, Runnable wakeUp);
}
