package io.leasefs.chunkserver.store;

import com.google.common.base.Enums;
import java.util.Locale;

/** When a log store gives a replica its dedicated file. Both modes have the same stored format. */
public enum CompactionMode {
    /**
     * While the replica is written, if over 30% of the disk is live or recent deletions do not show its lifetime.
     * Otherwise when the space of its deleted neighbors is needed.
     */
    LAZY,

    /**
     * Always, so that the log is only a journal. Every deletion then frees its space at once. It is off by default because
     * it writes every byte twice, which takes an eighth of a hard disk's time at 11 MB/s. It differs from {@link #LAZY}
     * only on disks that are at most 30% live. See journal/write-behind.md.
     */
    EAGER;

    public static CompactionMode parseName(String name) {
        return Enums.getIfPresent(CompactionMode.class, name.toUpperCase(Locale.ROOT))
                .toJavaUtil()
                .orElseThrow(() -> new IllegalArgumentException("\"" + name + "\" is neither lazy nor eager"));
    }
}
