package io.leasefs.chunkserver.store;

import com.google.common.base.Enums;
import java.util.Locale;

/** When a log store moves a sealed replica to its dedicated file. Both modes have the same stored format. */
public enum CompactionMode {
    /** When the space of its deleted neighbors is needed. One retention period then causes no copy. */
    LAZY,

    /**
     * After its seal, so that the log is only a journal. Every deletion then frees its space at once. It is off by default
     * because it copies every byte, which takes a quarter of a hard disk's time at 11 MB/s. Turn it on if files are deleted
     * in a random order only once the disks are nearly full. See journal/full-disks.md.
     */
    EAGER;

    public static CompactionMode parseName(String name) {
        return Enums.getIfPresent(CompactionMode.class, name.toUpperCase(Locale.ROOT))
                .toJavaUtil()
                .orElseThrow(() -> new IllegalArgumentException("\"" + name + "\" is neither lazy nor eager"));
    }
}
