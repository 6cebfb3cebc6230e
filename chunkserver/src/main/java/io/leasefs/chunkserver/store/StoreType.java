package io.leasefs.chunkserver.store;

import java.util.Arrays;
import java.util.Locale;

/** The layout of the replicas on one disk. It is chosen when the disk is formatted, and stays with the disk. */
public enum StoreType {
    /** One group-committed log for all replicas. */
    LOG,

    /** One file per replica. */
    FILE;

    public static final StoreType DEFAULT = LOG;

    /** Parses the result of {@link #toString}. */
    public static StoreType parseName(String name) {
        return Arrays.stream(values())
                .filter(type -> type.toString().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("\"" + name + "\" is neither log nor file"));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
