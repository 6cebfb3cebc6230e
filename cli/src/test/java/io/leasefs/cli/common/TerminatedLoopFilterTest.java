package io.leasefs.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.spi.FilterReply;
import java.io.IOException;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class TerminatedLoopFilterTest {
    private static final String GRPC_LOGGER = "io.grpc.internal.ServerCallImpl";

    @Test
    void dropsRejectedTasksOfGrpcAndNetty() {
        assertThat(filterEvent(GRPC_LOGGER, new RejectedExecutionException())).isEqualTo(FilterReply.DENY);
        assertThat(filterEvent(
                        "io.netty.util.concurrent.DefaultPromise.rejectedExecution", new RejectedExecutionException()))
                .isEqualTo(FilterReply.DENY);
    }

    @Test
    void keepsOtherErrorsAndOtherLoggers() {
        assertThat(filterEvent(GRPC_LOGGER, new IOException())).isEqualTo(FilterReply.NEUTRAL);
        assertThat(filterEvent("io.leasefs.metadata.MetadataNode", new RejectedExecutionException()))
                .isEqualTo(FilterReply.NEUTRAL);
    }

    private static FilterReply filterEvent(String loggerName, Exception error) {
        var event = new LoggingEvent();
        event.setLoggerName(loggerName);
        event.setThrowableProxy(new ThrowableProxy(error));
        return new TerminatedLoopFilter().decide(event);
    }
}
