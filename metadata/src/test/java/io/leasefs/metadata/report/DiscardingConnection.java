package io.leasefs.metadata.report;

import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ReportCommand;
import io.netty.buffer.ByteBuf;

/** A report connection that drops its commands. */
public record DiscardingConnection(EventLoop loop) implements Connection<ReportCommand> {
    @Override
    public EventLoop getLoop() {
        return loop;
    }

    @Override
    public void send(ReportCommand command, ByteBuf payload) {}

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public void setReadEnabled(boolean isEnabled) {}

    @Override
    public void close() {}
}
