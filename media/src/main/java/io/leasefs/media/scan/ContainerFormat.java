package io.leasefs.media.scan;

/** The container that a scanner parses at its current offset. */
public enum ContainerFormat {
    /** Text, raw data, or bytes between containers. */
    UNSTRUCTURED,
    MPEG_TS,
    FRAGMENTED_MP4,
    MATROSKA
}
