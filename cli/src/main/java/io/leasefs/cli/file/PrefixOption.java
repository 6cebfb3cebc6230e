package io.leasefs.cli.file;

import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import java.io.IOException;
import picocli.CommandLine.Option;

/** The option that reads a file whose end is unknown, as far as it is proven. */
final class PrefixOption {
    @Option(
            names = "--prefix",
            description =
                    "End a file whose recovery is waiting at its proven length, with a warning, instead of waiting for its end.")
    boolean acceptsPrefix;

    /** Opens {@code path}, and warns on stderr if the stream may lack flushed bytes. */
    LeaseFsInputStream openFile(LeaseFsClient client, String path) throws IOException {
        if (!acceptsPrefix) {
            return client.openFile(path);
        }
        LeaseFsInputStream input = client.openPrefix(path);
        if (input.isLengthLowerBound()) {
            System.err.println(
                    "leasefs: the end of %s is unknown; reading its first %d bytes".formatted(path, input.getLength()));
        }
        return input;
    }
}
