package io.leasefs.benchmarks.stream;

import java.io.Closeable;
import java.io.IOException;

/** The operation that one thread repeats. The time that {@link #close} takes is part of the measurement. */
@FunctionalInterface
interface Worker extends Closeable {
    /** The result of {@link #runOperation} when the worker has nothing left to do. */
    int FINISHED = -1;

    /** Returns the number of bytes that it transferred, or {@link #FINISHED}. */
    long runOperation() throws IOException;

    @Override
    default void close() throws IOException {}
}
