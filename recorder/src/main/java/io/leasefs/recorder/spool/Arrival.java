package io.leasefs.recorder.spool;

/** The Unix time at which some input reached the spool, and the offset at which input with another time may start. */
public record Arrival(long timeMillis, long endOffset) {}
