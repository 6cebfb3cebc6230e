package io.leasefs.cli.file;

import io.leasefs.cli.common.CommandLines;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.NotFoundException;
import java.io.IOException;
import picocli.CommandLine.ITypeConverter;

/** The destination of {@code put} or {@code mv}. As in a shell, a trailing slash says that it is a directory. */
record TargetPath(FilePath path, boolean hasTrailingSlash) {
    static final class Converter implements ITypeConverter<TargetPath> {
        @Override
        public TargetPath convert(String text) throws Exception {
            return new TargetPath(CommandLines.convertValue(() -> FilePath.parse(text)), text.endsWith("/"));
        }
    }

    /** Returns the child named {@code sourceName} if this is a directory, else this path. */
    String resolveName(LeaseFsClient client, String sourceName) throws IOException {
        try {
            if (!hasTrailingSlash && !Listings.isDirectory(client, path.toString())) {
                return path.toString();
            }
        } catch (NotFoundException error) {
            return path.toString();
        }
        return FilePath.parse(path + "/" + sourceName).toString();
    }
}
