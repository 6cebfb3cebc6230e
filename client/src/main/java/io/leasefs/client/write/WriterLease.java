package io.leasefs.client.write;

import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.client.metadata.Session;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FileLease;

/** The lease of one writer, and the session that holds it. */
record WriterLease(Session session, FileLease lease, int packetVersion) {
    long getPacketEpoch() {
        return Packets.selectEpoch(packetVersion, lease.getEpoch());
    }

    /** Returns whether {@code error} ends the stream: the lease is gone, or the log's state is no longer known. */
    static boolean isFatal(LeaseFsException error) {
        return error.getCode() == ErrorCode.LEASE_LOST || isSessionGone(error);
    }

    static LeaseFsException toStreamFailure(LeaseFsException error) {
        return isSessionGone(error) ? MetadataClient.createLeaseLost() : error;
    }

    /** A background edit's outcome is unknown only if its session is gone, and a token's revocation ends it too. */
    private static boolean isSessionGone(LeaseFsException error) {
        return error.getCode() == ErrorCode.OUTCOME_UNKNOWN || error.getCode() == ErrorCode.UNAUTHENTICATED;
    }
}
