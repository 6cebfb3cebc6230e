package io.leasefs.protocol.pipeline;

import io.leasefs.protocol.Packets;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;

/**
 * The flow control of one write stream: it holds the packets beyond the peer's window, so that the peer never has to
 * stop reading the connection. Confined to the stream's loop.
 */
final class SendQueue {
    /** A member stores this many deferred bytes without being asked. */
    private static final int MAX_DEFERRED_BYTES = 2 << 20;

    interface Sender {
        /** Takes ownership of one reference to {@code packets}. */
        void sendPackets(ByteBuf packets, boolean mayDefer);
    }

    private record Message(ByteBuf packets, boolean mayDefer) {}

    private final Sender sender;
    private final Runnable deferralEndSender;
    private final ArrayDeque<Message> messages = new ArrayDeque<>(0);

    /** A peer of release 0.3.0 states no limit. */
    private long limitBytes = Long.MAX_VALUE;

    private long sentBytes;
    private boolean needsDeferralEnd;
    private boolean isLastSentDeferred;

    SendQueue(Sender sender, Runnable deferralEndSender) {
        this.sender = sender;
        this.deferralEndSender = deferralEndSender;
    }

    void addPackets(ByteBuf packets, boolean mayDefer) {
        messages.add(new Message(packets, mayDefer));
    }

    /** The limit may fall below the bytes that were sent. */
    void updateWindow(long acknowledgedBytes, long windowBytes, boolean isInitial) {
        limitBytes = acknowledgedBytes + windowBytes;
        needsDeferralEnd = !isInitial && windowBytes < 2 * MAX_DEFERRED_BYTES;
    }

    /** Accompanies a message that ends the deferral of the sent packets, and passes those that are held. */
    void endDeferral() {
        isLastSentDeferred = false;
        if (!messages.isEmpty()) {
            messages.add(new Message(messages.removeLast().packets, false));
        }
    }

    long countBytes() {
        return messages.stream()
                .mapToLong(message -> message.packets.readableBytes())
                .sum();
    }

    boolean isEmpty() {
        return messages.isEmpty();
    }

    void releasePackets() {
        messages.forEach(message -> message.packets.release());
        messages.clear();
    }

    /** Sends the next message if the window allows, and returns whether it allows another. */
    boolean sendMessage() {
        if (canSend()) {
            Message message = messages.getFirst();
            int byteCount = measurePrefix(message.packets, limitBytes - sentBytes);
            boolean isWhole = byteCount == message.packets.readableBytes();
            sentBytes += byteCount;
            isLastSentDeferred = message.mayDefer || !isWhole;
            sender.sendPackets(
                    isWhole ? messages.removeFirst().packets : message.packets.readRetainedSlice(byteCount),
                    isLastSentDeferred);
        }
        // Only an acknowledgement moves the limit, and deferred packets get none.
        if (!messages.isEmpty() && !canSend() && isLastSentDeferred && needsDeferralEnd) {
            isLastSentDeferred = false;
            deferralEndSender.run();
        }
        return canSend();
    }

    private boolean canSend() {
        return !messages.isEmpty() && sentBytes < limitBytes;
    }

    /** Returns the length of the packets that start within {@code maxBytes}. */
    private static int measurePrefix(ByteBuf packets, long maxBytes) {
        if (packets.readableBytes() <= maxBytes) {
            return packets.readableBytes();
        }
        int byteCount = 0;
        while (byteCount < maxBytes) {
            byteCount += Packets.getPacketLength(packets, packets.readerIndex() + byteCount);
        }
        return byteCount;
    }
}
