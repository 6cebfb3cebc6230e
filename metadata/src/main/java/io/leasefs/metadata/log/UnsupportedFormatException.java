package io.leasefs.metadata.log;

import java.io.IOException;

/** Stored state has a format version that this release cannot read. Unlike damage, it is never replaced. */
public final class UnsupportedFormatException extends IOException {
    public UnsupportedFormatException(String message) {
        super(message);
    }
}
