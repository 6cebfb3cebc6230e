package io.leasefs.media.time;

/**
 * A frame of the primary stream, or a fragment or cluster with such frames.
 *
 * @param tableBytes the length of the program tables at {@code offset}, which may have arrived before the frame
 * @param durationMillis if {@code isBuffered}, its duration up to any pause in it. Otherwise the step from the previous timestamp.
 * @param isBuffered its encoder has held it until the next one began
 * @param timestampMillis its decoding time in MPEG-TS, or -1
 */
public record PrimaryFrame(
        long offset,
        long tableBytes,
        long durationMillis,
        boolean isBuffered,
        Continuity continuity,
        long timestampMillis) {
    public PrimaryFrame(long offset, long tableBytes, long durationMillis, boolean isBuffered, Continuity continuity) {
        this(offset, tableBytes, durationMillis, isBuffered, continuity, -1);
    }
}
