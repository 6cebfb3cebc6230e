package io.leasefs.benchmarks.scale;

import io.leasefs.cli.cluster.ClusterSettings;
import java.nio.file.Path;

/**
 * How a benchmark runs its {@link ScaleCluster}.
 *
 * @param cluster the local cluster, of which only the metadata servers are started
 */
public record ScaleSettings(Path temporaryDirectory, ClusterSettings cluster, int editsPerSecond) {}
