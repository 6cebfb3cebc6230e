package io.leasefs.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** Runs the tests of a subclass on one embedded cluster with plain HTTP, and on one with TLS. */
@ParameterizedClass(name = "TLS: {0}")
@ValueSource(booleans = {false, true})
@Timeout(300)
public abstract class EmbeddedGatewayTestCase {
    protected static EmbeddedGateways gateway;

    /** The embedded servers log to these. Netty cannot be attributed, so only the tests of a gateway process check it. */
    private static final List<String> SERVER_LOGGERS =
            List.of("io.leasefs.metadata", "io.leasefs.chunkserver", "com.alipay", "io.grpc", "io.netty");

    private static final ByteArrayOutputStream LOG_BYTES =
            captureLog(name -> SERVER_LOGGERS.stream().noneMatch(name::startsWith));
    private static final ByteArrayOutputStream FULL_LOG_BYTES = captureLog(_ -> true);

    @Parameter
    boolean hasTls;

    @BeforeParameterizedClassInvocation
    static void startCluster(boolean hasTls) throws Exception {
        LOG_BYTES.reset();
        FULL_LOG_BYTES.reset();
        gateway = new EmbeddedGateways(hasTls);
    }

    @AfterParameterizedClassInvocation(injectArguments = false)
    static void checkLogAndStopCluster() throws IOException {
        try (EmbeddedGateways fixture = gateway) {
            assertThat(readLog()).doesNotContain("\tat ");
            assertThat(FULL_LOG_BYTES.toString(UTF_8)).doesNotContain(fixture.token);
        }
    }

    protected static String readLog() {
        return LOG_BYTES.toString(UTF_8);
    }

    /** Returns a buffer that receives the log lines of the loggers whose name matches {@code loggerFilter}. */
    private static ByteArrayOutputStream captureLog(Predicate<String> loggerFilter) {
        var context = (LoggerContext) LoggerFactory.getILoggerFactory();
        var encoder = new PatternLayoutEncoder();
        encoder.setContext(context);
        encoder.setPattern("%msg%n");
        encoder.start();
        var bytes = new ByteArrayOutputStream();
        var appender = new OutputStreamAppender<ILoggingEvent>() {
            @Override
            protected void append(ILoggingEvent event) {
                if (loggerFilter.test(event.getLoggerName())) {
                    super.append(event);
                }
            }
        };
        appender.setContext(context);
        appender.setEncoder(encoder);
        appender.setOutputStream(bytes);
        appender.start();
        context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
        context.getLogger("io.leasefs").setLevel(Level.INFO);
        context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
        return bytes;
    }
}
