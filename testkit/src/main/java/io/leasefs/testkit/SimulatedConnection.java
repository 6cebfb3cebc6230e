package io.leasefs.testkit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.wire.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One end of a connection, with the frames that it has sent and that the other end has not yet read. */
final class SimulatedConnection implements Connection<Message> {
    private static final byte[] NO_BYTES = {};

    private enum FrameType {
        CONNECT,
        MESSAGE,
        CLOSE
    }

    private static final class Frame {
        final FrameType type;
        final @Nullable Envelope envelope;
        final byte[] payload;
        final int byteCount;
        long arrivalNanos;

        /** Only a link with a limited rate needs time for a payload. */
        long transmissionStartNanos = Long.MAX_VALUE;

        @Nullable
        MessageRule appliedRule;

        Frame(FrameType type, @Nullable Envelope envelope, byte[] payload) {
            this.type = type;
            this.envelope = envelope;
            this.payload = payload;
            byteCount = envelope == null ? 0 : envelope.message().getSerializedSize() + payload.length;
        }
    }

    private final SimulatedNetwork network;
    private final Scheduler scheduler;
    private final Protocol<?, ?> protocol;
    private final long connectionId;
    private final SimulatedHost host;
    private final SimulatedConnection peer;
    private final ArrayDeque<Frame> outboundFrames = new ArrayDeque<>(4);
    private final Runnable deliveryTask = this::deliverFrame;

    // Both are null before the connection is accepted and after this end has closed.
    private @Nullable SimulatedProcess process;
    private @Nullable ConnectionListener<Message> listener;

    private @Nullable EventLoop loop;
    private long outboundByteCount;
    private long lastPartialInputNanos;
    private boolean isWritable = true;
    private boolean isReadEnabled = true;
    private int readAheadFrameCount;
    private boolean isDeliveryScheduled;
    private boolean isOutputClosed;

    private SimulatedConnection(
            SimulatedNetwork network,
            Protocol<?, ?> protocol,
            SimulatedHost host,
            SimulatedHost peerHost,
            @Nullable SimulatedConnection peer) {
        this.network = network;
        this.protocol = protocol;
        this.host = host;
        scheduler = network.getScheduler();
        connectionId = peer != null ? peer.connectionId : network.allocateConnectionId();
        this.peer = peer != null ? peer : new SimulatedConnection(network, protocol, peerHost, host, this);
    }

    static SimulatedConnection openConnection(
            SimulatedNetwork network,
            SimulatedProcess process,
            Protocol<?, ?> protocol,
            SimulatedHost peerHost,
            EventLoop loop,
            ConnectionListener<Message> listener) {
        var connection = new SimulatedConnection(network, protocol, process.getHost(), peerHost, null);
        connection.loop = loop;
        if (process.isAlive()) {
            connection.process = process;
            connection.listener = listener;
            process.getConnections().add(connection);
            connection.queueFrame(new Frame(FrameType.CONNECT, null, NO_BYTES));
        }
        return connection;
    }

    @Override
    public EventLoop getLoop() {
        return requireNonNull(loop);
    }

    @Override
    public void send(Message message, ByteBuf payload) {
        byte[] bytes = payload.isReadable() ? ByteBufUtil.getBytes(payload) : NO_BYTES;
        payload.release();
        int maxPayloadBytes = protocol.plane() == Protocol.Plane.DATA ? Protocols.MAX_MESSAGE_PAYLOAD_BYTES : 0;
        if (message.getSerializedSize() > Protocols.MAX_MESSAGE_BYTES || bytes.length > maxPayloadBytes) {
            throw new InvariantViolation(
                    "connection-contract",
                    "%s sent a %s message of %d bytes with a payload of %d bytes"
                            .formatted(host, protocol.name(), message.getSerializedSize(), bytes.length));
        }
        if (process != null) {
            var envelope = new Envelope(protocol, connectionId, host, peer.host, message, bytes.length);
            if (!isOutputClosed) {
                queueFrame(new Frame(FrameType.MESSAGE, envelope, bytes));
            }
            network.notifySend(envelope);
        }
    }

    @Override
    public boolean isWritable() {
        return isWritable;
    }

    @Override
    public void setReadEnabled(boolean isEnabled) {
        if (isEnabled && !isReadEnabled) {
            peer.retryDelivery();
        } else if (!isEnabled && isReadEnabled) {
            readAheadFrameCount = scheduler.getRandom().nextInt(3);
        }
        isReadEnabled = isEnabled;
    }

    @Override
    public void close() {
        if (process != null) {
            abortConnection(true);
        }
    }

    SimulatedHost getPeerHost() {
        return peer.host;
    }

    /** Closes this end, and loses a random suffix of its outbound frames. */
    void abortConnection(boolean notifiesPeer) {
        if (process != null) {
            process.getConnections().remove(this);
        }
        process = null;
        listener = null;
        dropOutboundSuffix();
        if (notifiesPeer) {
            closeOutput();
        }
        peer.retryDelivery();
    }

    /** Fails the connection from outside. Each end reads a prefix of what is in transit, and then the close. */
    void resetConnection() {
        dropOutboundSuffix();
        closeOutput();
        peer.dropOutboundSuffix();
        peer.closeOutput();
    }

    void retryDelivery() {
        if (!isDeliveryScheduled && !outboundFrames.isEmpty()) {
            // Half of the retries run at once, so that they race with the timers of a resumed process.
            long delayNanos = scheduler.getRandom().nextBoolean() ? 0 : network.drawLatencyNanos();
            Frame frame = outboundFrames.element();
            frame.arrivalNanos = Math.max(frame.arrivalNanos, scheduler.getNanoTime() + delayNanos);
            scheduleDelivery();
        }
    }

    /** Changes while the peer's link transmits the payload of the next message. */
    @Override
    public long getInputCounter() {
        Frame frame = peer.outboundFrames.peek();
        long nowNanos = scheduler.getNanoTime();
        if (frame != null
                && nowNanos < frame.arrivalNanos
                && nowNanos > frame.transmissionStartNanos
                && network.isReachable(peer.host, host)) {
            lastPartialInputNanos = nowNanos;
        }
        return lastPartialInputNanos;
    }

    private void dropOutboundSuffix() {
        if (isOutputClosed || scheduler.getRandom().nextBoolean()) {
            return;
        }
        for (int count = scheduler.getRandom().nextInt(outboundFrames.size() + 1); count > 0; count--) {
            outboundByteCount -= outboundFrames.removeLast().byteCount;
        }
    }

    private void closeOutput() {
        if (!isOutputClosed) {
            isOutputClosed = true;
            queueFrame(new Frame(FrameType.CLOSE, null, NO_BYTES));
        }
    }

    private void queueFrame(Frame frame) {
        frame.arrivalNanos = host.occupyLink(frame.payload.length) + network.drawLatencyNanos();
        long transmissionNanos = host.computeTransmissionNanos(frame.payload.length);
        if (transmissionNanos > 0) {
            frame.transmissionStartNanos = frame.arrivalNanos - transmissionNanos;
        }
        outboundFrames.add(frame);
        outboundByteCount += frame.byteCount;
        isWritable &= outboundByteCount < network.getHighWatermarkBytes();
        scheduleDelivery();
    }

    private void scheduleDelivery() {
        Frame frame = outboundFrames.peek();
        if (frame != null && !isDeliveryScheduled) {
            isDeliveryScheduled = true;
            scheduler.submitEvent(Math.max(frame.arrivalNanos, scheduler.getNanoTime()), null, deliveryTask);
        }
    }

    private void deliverFrame() {
        isDeliveryScheduled = false;
        Frame frame = outboundFrames.peek();
        if (frame == null) {
            return;
        }
        SimulatedProcess receiver = frame.type == FrameType.CONNECT ? peer.host.getProcess() : peer.process;
        if (!network.isReachable(host, peer.host) || (receiver != null && (receiver.isPaused() || isHeld(frame)))) {
            network.addWaitingSender(this);
            return;
        }
        if (receiver != null && !peer.isReadEnabled && peer.readAheadFrameCount-- <= 0) {
            return;
        }
        removeFirstFrame();
        if (receiver == null) {
            peer.closeOutput();
        } else {
            scheduler.updateTraceHash(scheduler.getNanoTime() + ((long) frame.byteCount << 40));
            scheduler.runInProcess(receiver, () -> peer.receiveFrame(receiver, frame));
        }
        scheduleDelivery();
    }

    private boolean isHeld(Frame frame) {
        if (frame.envelope != null && (frame.appliedRule == null || !network.hasRule(frame.appliedRule))) {
            frame.appliedRule = network.matchRule(frame.envelope);
        }
        return frame.appliedRule != null && frame.appliedRule.getAction() == MessageRule.Action.HOLD;
    }

    private void removeFirstFrame() {
        outboundByteCount -= outboundFrames.remove().byteCount;
        if (!isWritable && outboundByteCount <= network.getHighWatermarkBytes() / 2 && process != null) {
            process.scheduleTask(0, () -> {
                if (listener != null && !isWritable && outboundByteCount < network.getHighWatermarkBytes()) {
                    isWritable = true;
                    listener.onWritable();
                }
            });
        }
    }

    private void receiveFrame(SimulatedProcess receiver, Frame frame) {
        switch (frame.type) {
            case CONNECT -> acceptConnection(receiver);
            case MESSAGE -> receiveMessage(receiver, frame);
            case CLOSE -> reportClose();
        }
    }

    private void acceptConnection(SimulatedProcess receiver) {
        SimulatedProcess.Acceptor acceptor = receiver.findAcceptor(protocol);
        if (acceptor == null || isOutputClosed) {
            closeOutput();
            return;
        }
        process = receiver;
        receiver.getConnections().add(this);
        loop = requireNonNull(acceptor.loopSupplier().get());
        ConnectionListener<Message> newListener = acceptor.listenerFactory().apply(this);
        listener = process == null ? null : newListener;
    }

    private void receiveMessage(SimulatedProcess receiver, Frame frame) {
        Envelope envelope = requireNonNull(frame.envelope);
        MessageRule.Action action = frame.appliedRule == null ? null : frame.appliedRule.getAction();
        if (action == MessageRule.Action.DROP) {
            scheduler.writeTrace("FAULT drop %s", envelope);
            reportClose();
            return;
        }
        if (frame.payload.length > 0 && (action == MessageRule.Action.CORRUPT || network.drawBitFlip())) {
            int bitIndex = scheduler.getRandom().nextInt(frame.payload.length * 8);
            frame.payload[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            scheduler.writeTrace("FAULT flip payload bit %d of the next message", bitIndex);
        }
        if (scheduler.isTracing()) {
            scheduler.writeTrace("%s %s", envelope.isHeartbeat() ? "HEARTBEAT" : "MESSAGE", envelope);
        }
        network.notifyDelivery(envelope);
        for (var delivery : network.rewriteMessage(new MessageRewriter.Delivery(envelope.message(), frame.payload))) {
            if (listener == null) {
                return;
            }
            ByteBuf payload = delivery.payload().length == 0
                    ? Unpooled.EMPTY_BUFFER
                    : receiver.getAllocator()
                            .heapBuffer(delivery.payload().length)
                            .writeBytes(delivery.payload());
            listener.onMessage(delivery.message(), payload);
            payload.release();
        }
    }

    private void reportClose() {
        ConnectionListener<Message> closedListener = requireNonNull(listener);
        scheduler.writeTrace("CLOSED %s connection with %s", protocol.name(), peer.host);
        abortConnection(true);
        closedListener.onClose(LeaseFsException.createFailure(
                ErrorCode.UNAVAILABLE, "connection with %s was closed", peer.host.getAddress()));
    }
}
