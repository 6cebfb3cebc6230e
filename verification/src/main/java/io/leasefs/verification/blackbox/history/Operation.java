package io.leasefs.verification.blackbox.history;

import io.leasefs.verification.blackbox.history.Response.Outcome;

/** One call of a client. All times in a history come from one monotonic clock. */
public record Operation(
        long id, String client, long invokeNanos, long completeNanos, Request request, Response response) {
    public boolean hasType(OperationType type) {
        return request.type() == type;
    }

    public boolean hasOutcome(Outcome outcome) {
        return response.outcome() == outcome;
    }

    /** Returns whether this operation completed before {@code other} was invoked. */
    public boolean precedes(Operation other) {
        return completeNanos < other.invokeNanos;
    }
}
