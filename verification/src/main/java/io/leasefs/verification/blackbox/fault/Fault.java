package io.leasefs.verification.blackbox.fault;

import java.io.IOException;
import java.util.Random;
import java.util.function.Consumer;

/** One kind of fault, which may be injected many times. */
@FunctionalInterface
public interface Fault {
    /**
     * Injects the fault, and returns once it has been undone.
     *
     * @param log receives a description of each step, for the history
     */
    void injectFault(Random random, Consumer<String> log) throws IOException, InterruptedException;
}
