package io.leasefs.verification.blackbox.history;

/** What a client asked for. The category selects the checker. */
public enum OperationType {
    MKDIR(Category.NAMESPACE),
    MKDIR_WITH_PARENTS(Category.NAMESPACE),
    /** Creates a directory whose parent must exist. An existing directory is no error. */
    MKDIR_IF_ABSENT(Category.NAMESPACE),
    CREATE(Category.NAMESPACE),
    CREATE_OVERWRITE(Category.NAMESPACE),
    RENAME(Category.NAMESPACE),
    RENAME_OVERWRITE(Category.NAMESPACE),
    DELETE(Category.NAMESPACE),
    DELETE_RECURSIVE(Category.NAMESPACE),
    STAT(Category.NAMESPACE),
    LIST(Category.NAMESPACE),
    OPEN_NEW(Category.FILE),
    OPEN_APPEND(Category.FILE),
    FLUSH(Category.FILE),
    CLOSE(Category.FILE),
    /** Returns once the lease that was held at the time of the call has ended and been recovered. */
    RECOVER_LEASE(Category.FILE),
    STAT_FILE(Category.FILE),
    /** Returns the visible length, and not whether the file is open. */
    STAT_LENGTH(Category.FILE),
    /** Deletes a file that no other client uses. */
    TRASH(Category.FILE),
    /** Follows an acknowledged TRASH. After the faults, it also succeeds if the file exists. */
    RESTORE(Category.FILE),
    /** A call with a token that does not cover the file, or whose revocation was acknowledged. */
    FORBIDDEN_CALL(Category.FILE),
    /** Opens a file and reads it from offset 0 to its visible length. */
    READ(Category.FILE),
    /** A follower's next record. The response holds everything that this follower has read so far. */
    FOLLOW(Category.FILE),
    /** A follower reached the end of a closed file. The operation starts when the follower opens the file. */
    FOLLOW_TO_END(Category.FILE),
    /** While a zone is unavailable: reads the file up to its proven length, which must succeed. */
    OUTAGE_READ(Category.FILE),
    /** After the faults: waits until the file is closed, then reads it. */
    FINAL_READ(Category.FILE),
    /** After the faults: waits until every chunk of the file has three replicas. */
    FINAL_REPLICATION(Category.FILE),
    /** After the faults: lists a namespace scope recursively. */
    FINAL_TREE(Category.NAMESPACE),
    /** PutObject, or the completion of a multipart upload. */
    PUT_OBJECT(Category.OBJECT),
    DELETE_OBJECT(Category.OBJECT),
    /** The response's length is the {@link ObjectVersion}, as in the next two types. */
    GET_OBJECT(Category.OBJECT),
    /** A watcher received a change of the object. */
    OBJECT_EVENT(Category.OBJECT),
    /** After the faults: reads the object with the Java client. */
    FINAL_OBJECT(Category.OBJECT),
    /** The watcher of the objects in the scope has started. The path is its cursor, as in OBJECT_EVENT. */
    WATCH(Category.FAULT),
    /** After the faults: the watcher reads all remaining events. */
    FINAL_EVENTS(Category.FAULT),
    /** The backup that the run restores at its end. */
    BACKUP(Category.FAULT),
    /** After the salvage: reads the file at its path. It takes the place of FINAL_READ. */
    RESTORED_READ(Category.FILE),
    /** After the salvage: reads one file under /salvaged. The scope and the offsets are those of its source. */
    SALVAGED_READ(Category.FILE),
    /** A bug in a client library or in the harness, which fails the run. The response has the stack trace. */
    UNCHECKED_EXCEPTION(Category.FAULT),
    /** Recorded as evidence only. The scope is the description. */
    FAULT(Category.FAULT);

    /** The kind of scope that an operation acts on. */
    public enum Category {
        NAMESPACE,
        FILE,
        OBJECT,
        FAULT
    }

    private final Category category;

    OperationType(Category category) {
        this.category = category;
    }

    public Category getCategory() {
        return category;
    }

    /** Returns whether only some loads have this type. */
    public boolean isOptional() {
        return switch (this) {
            case MKDIR_IF_ABSENT,
                    STAT_LENGTH,
                    TRASH,
                    RESTORE,
                    FORBIDDEN_CALL,
                    OUTAGE_READ,
                    WATCH,
                    FINAL_EVENTS,
                    BACKUP,
                    RESTORED_READ,
                    SALVAGED_READ,
                    UNCHECKED_EXCEPTION,
                    FAULT -> true;
            default -> category == Category.OBJECT;
        };
    }

    public boolean isFinalCheck() {
        return this == FINAL_READ || this == FINAL_REPLICATION || this == FINAL_TREE;
    }

    public boolean isReadAfterRestore() {
        return this == RESTORED_READ || this == SALVAGED_READ;
    }

    /** Returns whether this type only reads a tree or an object. */
    public boolean isRead() {
        return this == STAT || this == LIST || this == FINAL_TREE || this == GET_OBJECT || this == FINAL_OBJECT;
    }
}
