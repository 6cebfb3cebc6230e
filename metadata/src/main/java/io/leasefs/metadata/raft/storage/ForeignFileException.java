package io.leasefs.metadata.raft.storage;

import java.io.IOException;
import java.nio.file.Path;

/** The log directory holds a file that no metadata server has created. That is no evidence of damage. */
final class ForeignFileException extends IOException {
    private static final long serialVersionUID = 1;

    ForeignFileException(Path file) {
        super("%s is not a log segment. Move it out of that directory.".formatted(file));
    }
}
