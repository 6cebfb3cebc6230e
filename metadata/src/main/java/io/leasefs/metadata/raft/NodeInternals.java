package io.leasefs.metadata.raft;

import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/** Reflective access to the private members of JRaft's node. */
final class NodeInternals {
    private NodeInternals() {}

    /** Returns when the node last heard from a leader or stepped down, on the clock of {@code Utils.monotonicMs}. */
    static long getLastLeaderContactMillis(NodeImpl node) {
        return (Long) readField(node, "lastLeaderTimestamp");
    }

    /** Does what the election timer does: starts a pre-vote if the node is a follower whose leader is silent. */
    static void handleElectionTimeout(NodeImpl node) {
        try {
            Method method = NodeImpl.class.getDeclaredMethod("handleElectionTimeout");
            method.setAccessible(true);
            method.invoke(node);
        } catch (InvocationTargetException e) {
            throw new IllegalStateException("cannot start a pre-vote", e);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("unsupported JRaft version", e);
        }
    }

    /** Must precede all requests to the node. */
    static void setCommitIndex(NodeImpl node, long commitIndex) {
        try {
            Field field = BallotBox.class.getDeclaredField("lastCommittedIndex");
            field.setAccessible(true);
            field.setLong(readField(node, "ballotBox"), commitIndex);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("unsupported JRaft version", e);
        }
    }

    static Object readField(NodeImpl node, String name) {
        try {
            Field field = NodeImpl.class.getDeclaredField(name);
            field.setAccessible(true);
            return field.get(node);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("unsupported JRaft version", e);
        }
    }
}
