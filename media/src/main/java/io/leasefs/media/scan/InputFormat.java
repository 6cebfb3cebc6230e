package io.leasefs.media.scan;

/** The format that a user states for an input. If it names a container, text and other containers are foreign bytes. */
public enum InputFormat {
    /** Any supported container, or text. */
    AUTO,
    /** Is never parsed. */
    RAW,
    MPEGTS,
    MP4,
    MATROSKA;

    public boolean allowsContainer(ContainerFormat format) {
        return switch (this) {
            case AUTO -> true;
            case RAW -> false;
            case MPEGTS -> format == ContainerFormat.MPEG_TS;
            case MP4 -> format == ContainerFormat.FRAGMENTED_MP4;
            case MATROSKA -> format == ContainerFormat.MATROSKA;
        };
    }
}
