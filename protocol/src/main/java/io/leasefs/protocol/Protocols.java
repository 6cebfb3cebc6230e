package io.leasefs.protocol;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.runtime.Protocol.Plane;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReadResponse;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The four wire protocols, and the limits on which both ends of each agree. */
public final class Protocols {
    public static final Protocol<MetadataRequest, MetadataResponse> METADATA = new Protocol<>(
            "metadata",
            Plane.CONTROL,
            MetadataRequest.getDefaultInstance(),
            MetadataResponse.getDefaultInstance(),
            true);
    public static final Protocol<ReportMessage, ReportCommand> REPORT = new Protocol<>(
            "report", Plane.CONTROL, ReportMessage.getDefaultInstance(), ReportCommand.getDefaultInstance(), false);
    public static final Protocol<PipelineRequest, PipelineResponse> PIPELINE = new Protocol<>(
            "pipeline", Plane.DATA, PipelineRequest.getDefaultInstance(), PipelineResponse.getDefaultInstance(), true);
    public static final Protocol<ReadRequest, ReadResponse> READ = new Protocol<>(
            "read", Plane.DATA, ReadRequest.getDefaultInstance(), ReadResponse.getDefaultInstance(), true);

    public static final int REPLICA_COUNT = 3;

    /** The largest serialized message, without its payload. */
    public static final int MAX_MESSAGE_BYTES = 4 << 20;

    /** This limit exceeds the largest valid request: an allocation with every open chunk and thousands of suspects. */
    private static final int MAX_METADATA_REQUEST_BYTES = 64 << 10;

    /** The largest payload of one message. */
    public static final int MAX_MESSAGE_PAYLOAD_BYTES = 2 << 20;

    /** The smallest payload for {@code sendfile}. Below it a copy costs less than an extra system call and TCP segment. */
    public static final int MIN_SENDFILE_BYTES = 96 << 10;

    /** The longest range of one read request. */
    public static final int MAX_READ_BYTES = 1 << 20;

    /** The most packet bytes that a write stream may have sent but unacknowledged: 8 MiB, and their headers. */
    public static final int STREAM_WINDOW_BYTES = (8 << 20) + (16 << 10);

    /** The highest rate that a feed's share of a disk follows. It exceeds 100 Mbit/s by a third. */
    public static final int MAX_FEED_BYTES_PER_SECOND = 16 << 20;

    /** The most chunks of one file that are not yet part of its sealed prefix and not sealed empty. */
    public static final int MAX_OPEN_CHUNKS = 256;

    /** The width of a session's window of request ids, which bounds its recorded results. */
    public static final int MAX_PENDING_EDITS = 16_384;

    /** The call id of the response with which a metadata server announces its election. No request has it. */
    public static final long ELECTION_CALL_ID = 0;

    /** The call id of the response with which a metadata server announces new members. No request has it. */
    public static final long MEMBERSHIP_CALL_ID = -1;

    /** The number of open sessions of a cluster beyond which a token gets only a share of a reserve. */
    public static final int MAX_SESSIONS = 100_000;

    /** For how long the leader holds a request of the change feed that has no event. */
    public static final Duration MAX_LONG_POLL_WAIT = Duration.ofSeconds(5);

    /** The interval of a chunk server's heartbeats in a small cluster. A larger cluster uses a multiple. */
    public static final Duration REPORT_HEARTBEAT_INTERVAL = Duration.ofMillis(500);

    /** It is below the 5 s after which a chunk server assumes that there is no leader. */
    public static final Duration MAX_REPORT_HEARTBEAT_INTERVAL = Duration.ofSeconds(3);

    /** For this long a disk's outage causes no purge of the trash. It is well below the time for which a flush waits. */
    public static final Duration DISK_OUTAGE_GRACE = Duration.ofSeconds(20);

    /**
     * A chunk server that refuses the only request of a connection may have taken over another's IP address. From this
     * age on such a connection closes, so that the next one resolves the host name again.
     */
    public static final Duration MIN_REFUSED_CONNECTION_AGE = Duration.ofSeconds(5);

    private Protocols() {}

    /** Returns how many clients a metadata server accepts. Its other descriptors are for files, nodes and unauthenticated sockets. */
    public static long getClientConnectionLimit(long descriptorLimit) {
        return descriptorLimit / 16 * 13;
    }

    /** Returns the refusal of a request that exceeds {@link #MAX_METADATA_REQUEST_BYTES}, or null. */
    public static @Nullable Failure findSizeFailure(MetadataRequest request) {
        return request.getSerializedSize() <= MAX_METADATA_REQUEST_BYTES
                ? null
                : LeaseFsException.createFailure(
                        ErrorCode.INVALID_ARGUMENT,
                        "the request has %d bytes, and the limit is %d",
                        request.getSerializedSize(),
                        MAX_METADATA_REQUEST_BYTES);
    }
}
