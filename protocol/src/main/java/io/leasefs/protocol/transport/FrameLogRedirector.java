package io.leasefs.protocol.transport;

import io.netty.util.internal.logging.InternalLogger;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import io.netty.util.internal.logging.Slf4JLoggerFactory;

/**
 * Moves gRPC's dump of HTTP/2 frames, which contain tokens, from SLF4J to {@code java.util.logging}, where gRPC's other
 * messages go. It is logged at DEBUG, the level of an application that has not configured Logback.
 *
 * <p>This is the only use of Netty's internal API. {@code LibraryInternalsTest} names the version that it was checked against.
 */
final class FrameLogRedirector extends InternalLoggerFactory {
    private final Slf4JLoggerFactory delegate;

    private FrameLogRedirector(Slf4JLoggerFactory delegate) {
        this.delegate = delegate;
    }

    static void installRedirector() {
        if (getDefaultFactory() instanceof Slf4JLoggerFactory factory) {
            setDefaultFactory(new FrameLogRedirector(factory));
        }
    }

    @Override
    protected InternalLogger newInstance(String name) {
        return name.contains("io.grpc.")
                ? ((JdkLoggerFactory) JdkLoggerFactory.INSTANCE).newInstance(name)
                : delegate.newInstance(name);
    }
}
