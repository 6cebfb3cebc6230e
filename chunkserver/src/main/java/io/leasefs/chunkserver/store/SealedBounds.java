package io.leasefs.chunkserver.store;

import io.leasefs.protocol.wire.Progress;

/**
 * What is known about the extent of a sealed replica. A scan that replaces a damaged index finds only intact packets.
 *
 * @param extent from the first known packet to the last
 * @param isStartKnown false if damaged packets precede {@code extent}
 * @param isEndKnown false if damaged packets may follow {@code extent}
 * @param needsRescan whether the scan met read errors, so that another one may find more packets
 */
public record SealedBounds(Progress extent, boolean isStartKnown, boolean isEndKnown, boolean needsRescan) {
    /** Returns the bounds of a replica whose stored index is intact. */
    public static SealedBounds fromStoredExtent(Progress extent) {
        return new SealedBounds(extent, true, true, false);
    }
}
