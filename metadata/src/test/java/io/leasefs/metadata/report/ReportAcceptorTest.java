package io.leasefs.metadata.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ServerHello;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReportAcceptorTest implements Connection<ReportCommand>, ConnectionListener<ReportMessage> {
    private final List<ReportMessage> receivedMessages = new ArrayList<>();

    @Test
    void deliversHelloThatWasReadBeforeReadingStopped() {
        var acceptor = new ReportAcceptor(_ -> this);
        ReportMessage hello = ReportMessage.newBuilder()
                .setHello(ServerHello.getDefaultInstance())
                .build();
        acceptor.suspendAccepting();
        acceptor.acceptConnection(this).onMessage(hello, Unpooled.EMPTY_BUFFER);
        assertThat(receivedMessages).isEmpty();

        acceptor.resumeAccepting();

        assertThat(receivedMessages).containsExactly(hello);
    }

    @Override
    public void onMessage(ReportMessage message, ByteBuf payload) {
        receivedMessages.add(message);
    }

    @Override
    public void onClose(Failure cause) {}

    @Override
    public EventLoop getLoop() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void send(ReportCommand message, ByteBuf payload) {}

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public void setReadEnabled(boolean isEnabled) {}

    @Override
    public void close() {}
}
