package io.leasefs.media.mp4;

/** A box is missing, too short for its fields, or unsuitable for the caller's purpose. */
public final class MalformedMp4Exception extends Exception {
    public MalformedMp4Exception(String message) {
        super(message);
    }
}
