package io.leasefs.client;

import java.io.IOException;

/** Accounts for the heap that one request holds until it ends. */
public interface MemoryBudget {
    MemoryBudget UNLIMITED = byteCount -> {};

    /** Throws to refuse the request. Is called on the request's thread. */
    void reserveBytes(long byteCount) throws IOException;
}
