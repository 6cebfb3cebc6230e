package io.leasefs.media;

/** What a {@link BoundaryScanner} has recognized at its current offset. */
public enum ContainerFormat {
    /** Every offset is a boundary. */
    UNSTRUCTURED,
    MPEG_TS,
    FRAGMENTED_MP4,
    MATROSKA
}
