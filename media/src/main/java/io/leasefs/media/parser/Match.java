package io.leasefs.media.parser;

/** The result of a test on the bytes that have arrived. {@link #NO} and {@link #YES} hold for any further bytes too. */
public enum Match {
    NO,
    NEEDS_MORE_BYTES,
    YES;

    public static Match fromBoolean(boolean isMatch) {
        return isMatch ? YES : NO;
    }
}
