package io.leasefs.benchmarks.measurement;

import java.io.IOException;
import java.util.List;

/** Lists the local server processes. It is asked at the start of a measurement, and again after each fault. */
@FunctionalInterface
public interface ServerProcesses {
    List<Long> listPids() throws IOException, InterruptedException;
}
