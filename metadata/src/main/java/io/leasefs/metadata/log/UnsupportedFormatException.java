package io.leasefs.metadata.log;

import java.io.IOException;

/** Stored state or a peer has a format version that this release does not support. Unlike damaged state, it is never replaced. */
public final class UnsupportedFormatException extends IOException {
    public UnsupportedFormatException(String message) {
        super(message);
    }
}
