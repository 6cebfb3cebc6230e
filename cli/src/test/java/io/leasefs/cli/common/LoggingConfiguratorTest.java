package io.leasefs.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.LoggerFactory;

@Timeout(60)
class LoggingConfiguratorTest {
    /** A stopping server causes this when it closes a gRPC call after gRPC's threads have ended. */
    @Test
    void logsNothingWhenNettyCannotNotifyListenerOnTerminatedLoop() throws InterruptedException {
        var loop = new DefaultEventExecutor();
        Promise<Void> write = loop.newPromise();
        write.addListener(_ -> {});
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        var nettyLogger = (Logger) LoggerFactory.getLogger("io.netty.util.concurrent");
        var appender = new ListAppender<ILoggingEvent>();
        appender.start();
        nettyLogger.addAppender(appender);
        try {
            write.setSuccess(null);
        } finally {
            nettyLogger.detachAppender(appender);
        }

        assertThat(nettyLogger.isErrorEnabled()).isTrue();
        assertThat(appender.list).isEmpty();
    }
}
