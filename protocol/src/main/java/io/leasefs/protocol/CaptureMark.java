package io.leasefs.protocol;

/** The capture time of the byte at {@code offset} of a file. */
public record CaptureMark(long offset, CaptureTime time) {
    public long getEpochMillis() {
        return time.getEpochMillis();
    }
}
