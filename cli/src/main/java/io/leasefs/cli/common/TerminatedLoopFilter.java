package io.leasefs.cli.common;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.concurrent.RejectedExecutionException;

/** Drops the stack traces that gRPC and Netty log if a stopping server uses a call after gRPC's threads have ended. */
final class TerminatedLoopFilter extends Filter<ILoggingEvent> {
    @Override
    public FilterReply decide(ILoggingEvent event) {
        IThrowableProxy error = event.getThrowableProxy();
        boolean isRejected = error != null && error.getClassName().equals(RejectedExecutionException.class.getName());
        boolean isFromLibrary = event.getLoggerName().startsWith("io.grpc.")
                || event.getLoggerName().startsWith("io.netty.");
        return isRejected && isFromLibrary ? FilterReply.DENY : FilterReply.NEUTRAL;
    }
}
