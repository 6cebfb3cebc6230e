package io.leasefs.metadata.raft.jraft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Utils;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.stream.Stream;

/** Reflective access to the private members of JRaft's classes. */
public final class RaftInternals {
    private RaftInternals() {}

    /** Returns when the node last heard from a leader or stepped down, on the clock of {@code Utils.monotonicMs}. */
    public static long getLastLeaderContactMillis(NodeImpl node) {
        return (Long) readField(node, "lastLeaderTimestamp");
    }

    /** Does what the election timer does: starts a pre-vote if the node is a follower whose leader is silent. */
    public static void handleElectionTimeout(NodeImpl node) {
        invokeMethod(NodeImpl.class, node, "handleElectionTimeout");
    }

    /** Records a contact with {@code leader} in a follower that knows no leader. The caller holds the node's write lock. */
    static void resumeFollowing(NodeImpl node, PeerId leader) {
        invokeMethod(NodeImpl.class, node, "resetLeaderId", leader, Status.OK());
        writeField(NodeImpl.class, node, "lastLeaderTimestamp", Utils.monotonicMs());
    }

    /** Must precede all requests to the node. */
    static void setCommitIndex(NodeImpl node, long commitIndex) {
        writeField(BallotBox.class, readField(node, "ballotBox"), "lastCommittedIndex", commitIndex);
    }

    public static Object readField(NodeImpl node, String name) {
        try {
            return getAccessibleField(NodeImpl.class, name).get(node);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("unsupported JRaft version", e);
        }
    }

    static void writeField(Class<?> declaringClass, Object target, String name, Object value) {
        try {
            getAccessibleField(declaringClass, name).set(target, value);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("unsupported JRaft version", e);
        }
    }

    static void invokeMethod(Class<?> declaringClass, Object target, String name, Object... arguments) {
        try {
            Method method = declaringClass.getDeclaredMethod(
                    name, Stream.of(arguments).map(Object::getClass).toArray(Class<?>[]::new));
            method.setAccessible(true);
            method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw new IllegalStateException("%s.%s failed".formatted(declaringClass.getSimpleName(), name), e);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("unsupported JRaft version", e);
        }
    }

    private static Field getAccessibleField(Class<?> declaringClass, String name) throws NoSuchFieldException {
        Field field = declaringClass.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
