package io.leasefs.protocol.pipeline;

import static java.util.Objects.requireNonNull;

import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MemberStatus;
import io.leasefs.protocol.wire.MemberTiming;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.StreamPace;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    private final SendQueue sendQueue = new SendQueue(this::sendPackets, this::sendDeferralEnd);
    private @Nullable StreamPace pace;
    private boolean isPaceSent = true;
    private boolean isEnded;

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
     * Sends whole packets as soon as the peer's window allows, and takes ownership of one reference to {@code packets}. The caller
     * keeps within {@code Protocols.MAX_MESSAGE_PAYLOAD_BYTES} and {@code Protocols.STREAM_WINDOW_BYTES}.
     */
    public void appendPackets(ByteBuf packets) {
        appendPackets(packets, false);
    }

    /** Sets {@code PipelineRequest.may_defer} to {@code mayDefer}, which says that no caller waits for the packets. */
    public void appendPackets(ByteBuf packets, boolean mayDefer) {
        if (isEnded) {
            packets.release();
            return;
        }
        sendQueue.addPackets(packets, mayDefer);
        sendQueuedPackets();
    }

    /** Sends {@code newPace} with the next packets. A new kind is sent at once, because those may wait for the window. */
    public void setPace(StreamPace newPace) {
        boolean hasNewKind = pace != null && pace.getKind() != newPace.getKind();
        isPaceSent = hasNewKind || (isPaceSent && newPace.equals(pace));
        pace = newPace;
        if (hasNewKind) {
            connection.send(
                    PipelineRequest.newBuilder()
                            .setStreamId(streamId)
                            .setPace(newPace)
                            .build(),
                    Unpooled.EMPTY_BUFFER);
        }
    }

    /** Sends {@code PipelineRequest.later_chunks}, ahead of any packets that wait for the window. */
    public void announceChunks(List<CreateReplica> laterChunks) {
        connection.send(
                PipelineRequest.newBuilder()
                        .setStreamId(streamId)
                        .addAllLaterChunks(laterChunks)
                        .build(),
                Unpooled.EMPTY_BUFFER);
    }

    /** Returns the appended bytes that wait for the window or the connection. A probe passes them. */
    public long countUnsentBytes() {
        return sendQueue.countBytes();
    }

    /** Drops those bytes, so that the next append must start with them. */
    public void dropUnsentPackets() {
        sendQueue.releasePackets();
    }

    /** Makes the peer and every member after it store the packets that they were allowed to defer. */
    public void endDeferral() {
        sendQueue.endDeferral();
        sendDeferralEnd();
    }

    /** Asks the peer and every member after it for their status. Returns false, and does not, if the send queue is full. */
    public boolean sendProbe() {
        boolean isSent = connection.sendProbe(this);
        if (isSent) {
            sendQueue.endDeferral();
        }
        return isSent;
    }

    /** Returns for how long the peer has sent nothing at all since a probe of any stream on the connection. */
    public long getSilenceNanos() {
        return connection.getSilenceNanos();
    }

    @Override
    void handleResponse(PipelineResponse response) {
        if (response.getWindowBytes() != 0) {
            sendQueue.updateWindow(
                    response.getAcknowledgedBytes(),
                    Integer.toUnsignedLong(response.getWindowBytes()),
                    response.hasCreated());
            sendQueuedPackets();
        }
        switch (response.getBodyCase()) {
            case BODY_NOT_SET -> {
                if (response.getWindowBytes() == 0) {
                    connection.rejectResponse(response);
                }
            }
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
        releaseResources();
        listener.onFailure(failure);
    }

    @Override
    void releaseResources() {
        isEnded = true;
        sendQueue.releasePackets();
    }

    /** A feed's packets pass those of other streams that wait for the connection. */
    private void sendQueuedPackets() {
        if (pace == null || pace.getKind() == StreamPace.Kind.FEED) {
            boolean hasMore = true;
            while (hasMore) {
                hasMore = sendQueue.sendMessage();
            }
        } else if (!sendQueue.isEmpty()) {
            connection.sendWhenWritable(sendQueue);
        }
    }

    private void sendPackets(ByteBuf packets, boolean mayDefer) {
        PipelineRequest request = mayDefer ? deferrableAppendRequest : appendRequest;
        connection.send(
                isPaceSent
                        ? request
                        : request.toBuilder().setPace(requireNonNull(pace)).build(),
                packets);
        isPaceSent = true;
    }

    private void sendDeferralEnd() {
        connection.send(
                PipelineRequest.newBuilder()
                        .setStreamId(streamId)
                        .setEndDeferral(Empty.getDefaultInstance())
                        .build(),
                Unpooled.EMPTY_BUFFER);
    }
}
