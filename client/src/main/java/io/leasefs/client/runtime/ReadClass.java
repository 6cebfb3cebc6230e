package io.leasefs.client.runtime;

/**
 * Why a block is read. Each class has its own connections and its own hedge timeout, because a stream keeps up to 32 MiB
 * of read-ahead in flight, and a read that a caller waits for must not queue behind that.
 */
public enum ReadClass {
    DEMAND,
    READ_AHEAD
}
