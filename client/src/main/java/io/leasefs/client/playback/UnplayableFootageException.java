package io.leasefs.client.playback;

import java.io.IOException;

/** The footage of a range exists, but does not fit in one clip or playlist. The message names the cause and the remedy. */
public final class UnplayableFootageException extends IOException {
    private static final long serialVersionUID = 1L;

    public UnplayableFootageException(String message) {
        super(message);
    }
}
