package io.leasefs.http;

import java.time.InstantSource;

/** The clocks of an {@link HttpServer}: the running time for its timeouts, and the wall clock for HTTP dates. */
public record ServerClocks(PauseDetector pauses, InstantSource wallClock) {
    public static final ServerClocks SYSTEM = new ServerClocks(PauseDetector.PROCESS, InstantSource.system());
}
