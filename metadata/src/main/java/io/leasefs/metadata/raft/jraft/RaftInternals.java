package io.leasefs.metadata.raft.jraft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.remote.RemoteFileCopier;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Method;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;

/**
 * Every private member of JRaft that this package uses. Loading the class resolves them all, so a version that lacks
 * one fails at the start of a server and not during an election.
 */
final class RaftInternals {
    /** The version whose source the classes of this package were checked against. */
    static final String SUPPORTED_VERSION = "1.4.1";

    static final VarHandle LAST_LEADER_TIMESTAMP = findField(NodeImpl.class, "lastLeaderTimestamp", long.class);
    static final VarHandle CONFIGURATION = findField(NodeImpl.class, "conf", ConfigurationEntry.class);
    static final VarHandle ELECTION_TIMER = findField(NodeImpl.class, "electionTimer", RepeatedTimer.class);
    static final VarHandle VOTE_TIMER = findField(NodeImpl.class, "voteTimer", RepeatedTimer.class);
    static final VarHandle LOG_MANAGER = findField(NodeImpl.class, "logManager", LogManager.class);
    static final VarHandle BALLOT_BOX = findField(NodeImpl.class, "ballotBox", BallotBox.class);
    static final VarHandle COMMIT_INDEX = findField(BallotBox.class, "lastCommittedIndex", long.class);
    static final VarHandle COPIER_FUTURE = findField(LocalSnapshotCopier.class, "future", Future.class);
    static final VarHandle FILE_COPIER = findField(LocalSnapshotCopier.class, "copier", RemoteFileCopier.class);
    static final VarHandle COPIER_ENDPOINT = findField(RemoteFileCopier.class, "endpoint", Endpoint.class);
    static final VarHandle STORAGE_LOCK = findField(LocalSnapshotStorage.class, "lock", Lock.class);
    static final VarHandle READER_TABLE =
            findField(LocalSnapshotReader.class, "metaTable", LocalSnapshotMetaTable.class);
    private static final Method RETAIN_SNAPSHOT = findMethod(LocalSnapshotStorage.class, "ref", long.class);
    private static final Method RESET_LEADER_ID =
            findMethod(NodeImpl.class, "resetLeaderId", PeerId.class, Status.class);
    private static final Method INCREASE_TERM = findMethod(NodeImpl.class, "increaseTermTo", long.class, Status.class);
    private static final Method PRE_VOTE = findMethod(NodeImpl.class, "preVote");
    private static final Method START_COPY = findMethod(LocalSnapshotCopier.class, "startCopy");

    private RaftInternals() {}

    /** The caller holds the node's write lock. */
    static void setLeader(NodeImpl node, PeerId leader) {
        invokeMethod(RESET_LEADER_ID, node, leader, Status.OK());
    }

    /** The caller holds the node's write lock, and this method releases it. */
    static void startPreVoteAndUnlock(NodeImpl node) {
        invokeMethod(PRE_VOTE, node);
    }

    static void increaseTerm(NodeImpl node, long term) {
        invokeMethod(INCREASE_TERM, node, term, new Status(RaftError.EHIGHERTERMREQUEST, "the term is raised"));
    }

    static void copySnapshot(LocalSnapshotCopier copier) {
        invokeMethod(START_COPY, copier);
    }

    /** The caller holds the storage's lock. Closing a reader of the snapshot releases it. */
    static void retainSnapshot(LocalSnapshotStorage storage, long index) {
        invokeMethod(RETAIN_SNAPSHOT, storage, index);
    }

    private static void invokeMethod(Method method, Object target, Object... arguments) {
        try {
            method.invoke(target, arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(method + " failed", e);
        }
    }

    private static VarHandle findField(Class<?> owner, String name, Class<?> type) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findVarHandle(owner, name, type);
        } catch (ReflectiveOperationException e) {
            throw createVersionError(owner, name, e);
        }
    }

    private static Method findMethod(Class<?> owner, String name, Class<?>... parameterTypes) {
        try {
            Method method = owner.getDeclaredMethod(name, parameterTypes);
            method.setAccessible(true);
            return method;
        } catch (ReflectiveOperationException e) {
            throw createVersionError(owner, name, e);
        }
    }

    private static LinkageError createVersionError(Class<?> owner, String name, Throwable cause) {
        return new LinkageError(
                "JRaft %s is required: %s.%s is missing".formatted(SUPPORTED_VERSION, owner.getName(), name), cause);
    }
}
