package io.leasefs.protocol;

/** A real pipeline id is random and never 0. Each constant names what 0 means in one kind of message. */
public final class PipelineIds {
    /** In a read: the replica is identified by its version, because the chunk is or was sealed. */
    public static final long MATCH_BY_VERSION = 0;

    /** In a delete: the server's replica of the chunk is deleted, whichever pipeline created it. */
    public static final long ANY_REPLICA = 0;

    /** In a copy and in the header of its temporary replica: the result is a sealed replica, not a fenced one. */
    public static final long SEALED_COPY = 0;

    private PipelineIds() {}
}
