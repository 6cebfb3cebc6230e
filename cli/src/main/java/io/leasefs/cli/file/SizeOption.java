package io.leasefs.cli.file;

import io.leasefs.protocol.config.ByteCounts;
import picocli.CommandLine.Option;

/** The {@code -h} option. */
final class SizeOption {
    @Option(
            names = {"-h", "--human-readable"},
            description = "Print sizes like 1.5GiB, not as byte counts.")
    boolean isHumanReadable;

    String formatSize(long byteCount) {
        return isHumanReadable ? ByteCounts.formatRounded(byteCount) : Long.toString(byteCount);
    }
}
