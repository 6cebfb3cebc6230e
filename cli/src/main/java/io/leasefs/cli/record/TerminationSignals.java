package io.leasefs.cli.record;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Handles SIGTERM, SIGINT and SIGHUP. A shutdown hook cannot, because the JVM ignores signals once hooks run. */
final class TerminationSignals {
    private TerminationSignals() {}

    /** Runs {@code stopAction} at the first signal. The second ends the process at once, with status 1. */
    static void installHandlers(String path, Runnable stopAction) {
        var isStopping = new AtomicBoolean();
        InvocationHandler handler = (_, _, _) -> {
            if (isStopping.getAndSet(true)) {
                System.err.println("leasefs: received a second signal; exiting without closing " + path);
                Runtime.getRuntime().halt(1);
            }
            System.err.println("leasefs: received a termination signal; closing " + path);
            stopAction.run();
            return null;
        };
        // sun.misc.Signal is exported for this use, but a direct reference causes a warning that cannot be suppressed.
        try {
            Class<?> signalClass = Class.forName("sun.misc.Signal");
            Class<?> handlerClass = Class.forName("sun.misc.SignalHandler");
            Object proxy =
                    Proxy.newProxyInstance(handlerClass.getClassLoader(), new Class<?>[] {handlerClass}, handler);
            for (String name : List.of("TERM", "INT", "HUP")) {
                signalClass
                        .getMethod("handle", signalClass, handlerClass)
                        .invoke(null, signalClass.getConstructor(String.class).newInstance(name), proxy);
            }
        } catch (ReflectiveOperationException error) {
            throw new LinkageError("cannot install the signal handlers", error);
        }
    }
}
