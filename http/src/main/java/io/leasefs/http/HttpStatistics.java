package io.leasefs.http;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.AtomicLongMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.eclipse.jetty.http.HttpStatus;

/** The counters of one {@link HttpServer}. Thread-safe. */
public final class HttpStatistics {
    /** How a request ended. */
    public enum Outcome {
        SUCCESS,
        CLIENT_ERROR,
        SERVER_ERROR,
        /** Either side closed the connection before the response was complete. */
        INTERRUPTED;

        static Outcome fromStatus(int status) {
            if (HttpStatus.isServerError(status)) {
                return SERVER_ERROR;
            }
            return HttpStatus.isClientError(status) ? CLIENT_ERROR : SUCCESS;
        }
    }

    final LongAdder receivedBytes = new LongAdder();
    final LongAdder sentBytes = new LongAdder();
    private final AtomicLongMap<Outcome> requestCounts = AtomicLongMap.create();

    HttpStatistics() {}

    public long getReceivedBytes() {
        return receivedBytes.sum();
    }

    public long getSentBytes() {
        return sentBytes.sum();
    }

    public Map<Outcome, Long> getRequestCounts() {
        return Maps.toMap(EnumSet.allOf(Outcome.class), requestCounts::get);
    }

    /** An error status counts even if its response is incomplete, as after a refused chunked upload. */
    void recordRequest(int status, boolean isResponseComplete) {
        Outcome outcome = Outcome.fromStatus(status);
        requestCounts.incrementAndGet(
                outcome == Outcome.SUCCESS && !isResponseComplete ? Outcome.INTERRUPTED : outcome);
    }
}
