package io.leasefs.simulator;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.core.AppenderBase;
import io.leasefs.testkit.Scheduler;
import org.slf4j.LoggerFactory;

/** Writes the nodes' log messages into a trace, which adds the simulated time and the node's name. */
final class TraceAppender extends AppenderBase<ILoggingEvent> {
    private final Scheduler scheduler;

    private TraceAppender(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Sends all of this JVM's LeaseFS log messages of at least {@code level} to the trace of {@code scheduler}. */
    static void routeLogs(Scheduler scheduler, Level level) {
        var logger = (Logger) LoggerFactory.getLogger("io.leasefs");
        logger.getLoggerContext().getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
        var appender = new TraceAppender(scheduler);
        appender.setContext(logger.getLoggerContext());
        appender.start();
        logger.detachAndStopAllAppenders();
        logger.addAppender(appender);
        logger.setAdditive(false);
        logger.setLevel(level);
    }

    /** Undoes {@link #routeLogs}. */
    static void restoreLogs() {
        var logger = (Logger) LoggerFactory.getLogger("io.leasefs");
        logger.detachAndStopAllAppenders();
        logger.setAdditive(true);
        logger.setLevel(null);
    }

    @Override
    protected void append(ILoggingEvent event) {
        IThrowableProxy error = event.getThrowableProxy();
        scheduler.writeTrace(
                "LOG %s %s%s",
                event.getLevel(),
                event.getFormattedMessage(),
                error == null ? "" : ": " + error.getClassName() + ": " + error.getMessage());
    }
}
