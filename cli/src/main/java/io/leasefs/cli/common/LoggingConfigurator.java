package io.leasefs.cli.common;

import ch.qos.logback.classic.ClassicConstants;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.util.List;

/**
 * Logs to stderr at the level in the system property {@code leasefs.log.level}. It is code rather than XML, which
 * every command would have to parse. An explicit Logback configuration file replaces it.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
    private static final List<String> VERBOSE_LIBRARIES =
            List.of("com.alipay", "io.grpc", "io.netty", "org.eclipse.jetty");

    /** Below level INFO these libraries log whole requests, including tokens. */
    private static final List<String> TRAFFIC_LOGGERS = List.of("io.grpc", "org.eclipse.jetty");

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        if (System.getProperty(ClassicConstants.CONFIG_FILE_PROPERTY) != null
                || getClass().getResource("/" + ClassicConstants.TEST_AUTOCONFIG_FILE) != null) {
            return ExecutionStatus.INVOKE_NEXT_IF_ANY;
        }
        Level level = Level.toLevel(System.getProperty("leasefs.log.level"), Level.WARN);
        Logger rootLogger = context.getLogger(Logger.ROOT_LOGGER_NAME);
        rootLogger.setLevel(level);
        if (!level.equals(Level.OFF)) {
            rootLogger.addAppender(createAppender(context));
            // Protobuf warns about the age of JRaft's generated code.
            context.getLogger("com.google.protobuf").setLevel(Level.ERROR);
        }
        if (!level.isGreaterOrEqual(Level.INFO)) {
            TRAFFIC_LOGGERS.forEach(name -> context.getLogger(name).setLevel(Level.INFO));
        }
        if (level.equals(Level.INFO)) {
            VERBOSE_LIBRARIES.forEach(name -> context.getLogger(name).setLevel(Level.WARN));
            // JRaft's Replicator warns several times a second while a peer is down.
            context.getLogger("com.alipay.sofa.jraft.core.Replicator").setLevel(Level.ERROR);
            // NettyServerHandler logs a stack trace for each peer that disconnects with unsent responses.
            context.getLogger("io.grpc.netty.NettyServerHandler").setLevel(Level.ERROR);
        }
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    private static OutputStreamAppender<ILoggingEvent> createAppender(LoggerContext context) {
        var encoder = new PatternLayoutEncoder();
        encoder.setContext(context);
        encoder.setPattern("%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %msg%n");
        encoder.start();
        var appender = new OutputStreamAppender<ILoggingEvent>();
        appender.setContext(context);
        appender.setEncoder(encoder);
        appender.setOutputStream(new DetachedOutputStream(line -> {
            System.err.write(line, 0, line.length);
            System.err.flush();
        }));
        // Without a leader, JRaft's NodeImpl repeats the warning for each failed pre-vote at every election timeout.
        appender.addFilter(new RepeatedWarningFilter("com.alipay.sofa.jraft.core.NodeImpl"));
        // A peer of an unsupported release causes a warning at each request.
        appender.addFilter(new RepeatedWarningFilter("io.leasefs.metadata.raft.transport.PeerChannel"));
        appender.addFilter(new TerminatedLoopFilter());
        appender.start();
        return appender;
    }
}
