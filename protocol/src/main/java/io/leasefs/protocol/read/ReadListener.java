package io.leasefs.protocol.read;

import io.leasefs.protocol.wire.Failure;

/** Receives exactly one result of a read, never from inside a call to the {@link ReadPool}. */
public interface ReadListener {
    /**
     * Delivers packets that contain the requested offset. They may begin before the requested range, end after it,
     * or cover only a prefix of it. The buffer is valid until the call returns, unless the listener retains it.
     */
    void onPackets(VerifiedPackets packets);

    /** Reports the server's failure, a connection failure, {@code TIMEOUT} or {@code CHECKSUM_MISMATCH}. */
    void onFailure(Failure failure);
}
