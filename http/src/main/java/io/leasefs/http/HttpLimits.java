package io.leasefs.http;

import java.time.Duration;

/**
 * The limits on the connections, requests and memory that peers can occupy in an {@link HttpServer}.
 *
 * @param idleTimeout limits a stall of the peer in a body, and the wait for a complete request header
 * @param maxRequestCount further concurrent requests get status 503
 * @param sendBufferBytes the {@code SO_SNDBUF} of each connection, or 0 to let the kernel grow it
 */
public record HttpLimits(Duration idleTimeout, int maxRequestCount, int sendBufferBytes) {}
