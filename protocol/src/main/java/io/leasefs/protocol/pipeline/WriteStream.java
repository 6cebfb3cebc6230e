package io.leasefs.protocol.pipeline;

import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MemberStatus;
import io.leasefs.protocol.wire.MemberTiming;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** Creates a replica on one pipeline member, and on the members after it, and appends packets to it. */
public final class WriteStream extends PipelineStream {
    /** Receives the events of a write stream, never from inside a call to the stream or its pool. */
    public interface Listener {
        void onCreated();

        /** Reports cumulative progress that is durable on the peer and on every member after it. */
        void onAcknowledged(Progress progress);

        /** Precedes each {@link #onAcknowledged}, with its {@code PipelineResponse.timings}, which may be empty. */
        default void onTimings(List<MemberTiming> timings) {}

        /** Delivers one member's answer to {@link WriteStream#sendProbe}. */
        default void onMemberStatus(MemberStatus status) {}

        /** Reports that one member's disk is slow, or has recovered if {@code status.getDelayNanos()} is 0. */
        default void onMemberDelay(MemberStatus status) {}

        /** Ends the stream. If the connection failed or fell silent, {@code failure} names the peer as suspect. */
        void onFailure(Failure failure);
    }

    private final Listener listener;
    private final PipelineRequest appendRequest;
    private final PipelineRequest deferrableAppendRequest;

    WriteStream(PipelineConnection connection, long peerStorageId, Listener listener) {
        super(connection, peerStorageId);
        this.listener = listener;
        this.appendRequest = PipelineRequest.newBuilder()
                .setStreamId(streamId)
                .setAppend(Empty.getDefaultInstance())
                .build();
        this.deferrableAppendRequest =
                appendRequest.toBuilder().setMayDefer(true).build();
    }

    /**
     * Sends whole packets as one message, and takes ownership of one reference to {@code packets}. The caller
     * keeps within {@code Protocols.MAX_MESSAGE_PAYLOAD_BYTES} and {@code Protocols.STREAM_WINDOW_BYTES}.
     */
    public void appendPackets(ByteBuf packets) {
        appendPackets(packets, false);
    }

    /** Sets {@code PipelineRequest.may_defer} to {@code mayDefer}, which says that no caller waits for the packets. */
    public void appendPackets(ByteBuf packets, boolean mayDefer) {
        connection.send(mayDefer ? deferrableAppendRequest : appendRequest, packets);
    }

    /** Asks the peer and every member after it for their status. Returns false, and does not, if the send queue is full. */
    public boolean sendProbe() {
        return connection.sendProbe(this);
    }

    /** Returns for how long the peer has sent nothing at all since a probe of any stream on the connection. */
    public long getSilenceNanos() {
        return connection.getSilenceNanos();
    }

    @Override
    void handleResponse(PipelineResponse response) {
        switch (response.getBodyCase()) {
            case CREATED -> listener.onCreated();
            case ACKNOWLEDGED -> {
                listener.onTimings(response.getTimingsList());
                listener.onAcknowledged(response.getAcknowledged());
            }
            case MEMBER_STATUS -> {
                if (response.getMemberStatus().hasDelayNanos()) {
                    listener.onMemberDelay(response.getMemberStatus());
                } else {
                    listener.onMemberStatus(response.getMemberStatus());
                }
            }
            default -> connection.rejectResponse(response);
        }
    }

    @Override
    void handleFailure(Failure failure) {
        listener.onFailure(failure);
    }
}
