package io.leasefs.benchmarks.scale;

import java.nio.file.Path;

/**
 * How a benchmark runs its {@link ScaleCluster}.
 *
 * @param basePort the first port of the metadata servers, or 0 for any free range
 */
public record ScaleSettings(Path temporaryDirectory, int basePort, int editsPerSecond) {}
