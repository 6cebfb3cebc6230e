package io.leasefs.metadata.access;

import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.FileLease;

/** One requirement of a request. Every request except a ping also needs a valid token. */
public sealed interface Access {
    /** The token has {@code permission}, and one of its prefixes covers {@code path}. */
    record ToPath(Permission permission, String path) implements Access {}

    /**
     * The token has {@code permission}, and one of its prefixes covers the current path of the file with
     * {@code fileId}.
     */
    record ToFile(Permission permission, long fileId) implements Access {}

    /** The token's prefixes cover {@code path}, with any permission. */
    record ToPathStatus(String path) implements Access {}

    /** The prefixes of the token cover the current path of the file with {@code fileId}, with any permission. */
    record ToFileStatus(long fileId) implements Access {}

    /** The token has the read permission, and covers the current path of a file, or the last path of a replaced one. */
    record ToReplaceableFile(long fileId) implements Access {}

    /** The token has the read permission, and covers the current path of the directory with {@code directoryId}. */
    record ToDirectory(long directoryId) implements Access {}

    /** The prefixes of the token cover the current path of the directory with {@code directoryId}, with any permission. */
    record ToDirectoryStatus(long directoryId) implements Access {}

    /** The token opened the session. */
    record ToSession(long sessionId) implements Access {}

    /** The token opened the session that holds the lease. */
    record ToLease(FileLease lease) implements Access {}
}
