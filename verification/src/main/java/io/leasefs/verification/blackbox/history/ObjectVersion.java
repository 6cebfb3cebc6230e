package io.leasefs.verification.blackbox.history;

/** Each write of an S3 key has a length of its own, so an object's length in bytes is its version. */
public final class ObjectVersion {
    public static final long ABSENT = 0;

    /** The expected version of a write without a condition. */
    public static final long ANY = -1;

    private ObjectVersion() {}
}
