package io.leasefs.protocol.disk;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** Reads the names of a directory in steps, in any order. It returns each name once that no change affects meanwhile. */
public interface DirectoryListing extends Closeable {
    /** The most names of one step. They fill a few blocks of a directory. */
    int MAX_NAME_COUNT = 256;

    /** Returns the next names, or an empty list at the end. Blocks. */
    List<String> readNames() throws IOException;

    @Override
    default void close() throws IOException {}
}
