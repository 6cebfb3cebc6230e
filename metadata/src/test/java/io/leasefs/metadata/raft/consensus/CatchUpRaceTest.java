package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.entity.PeerId;
import com.google.common.reflect.Reflection;
import io.leasefs.protocol.wire.MetadataResponse;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** JRaft starts the replicator of an added member, and only then registers for the response that shows it to be current. */
class CatchUpRaceTest {
    private final AtomicInteger delayedWaitCount = new AtomicInteger();

    @Test
    void idleGroupAddsMemberThatRespondsBeforeLeaderWaitsForIt(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory, 3, TestGroup.NO_IMAGES)) {
            group.commitEntries(3);
            group.assertAcknowledgedEntriesEverywhere();
            for (TestMember member : group.members) {
                delayCatchUpWaits(member.getNode());
            }
            group.addMember();

            waitUntil("the membership commits", () -> {
                CompletableFuture<MetadataResponse> change =
                        group.waitForLeader().startSettingMembers(group.members);
                waitUntil("the membership change ends", change::isDone);
                return !change.join().hasFailure();
            });

            assertThat(delayedWaitCount).hasPositiveValue();
            waitUntil(
                    "the leader lists four members",
                    () -> group.waitForLeader().getMembership().getAddressesCount() == 4);
            group.assertAcknowledgedEntriesEverywhere();
        }
    }

    /** Makes each wait of {@code node} for an added member start after that member has acknowledged the whole log. */
    private void delayCatchUpWaits(NodeImpl node) throws ReflectiveOperationException {
        Field field = NodeImpl.class.getDeclaredField("replicatorGroup");
        field.setAccessible(true);
        var replicators = (ReplicatorGroup) field.get(node);
        field.set(node, Reflection.newProxy(ReplicatorGroup.class, (_, method, arguments) -> {
            if (method.getName().equals("waitCaughtUp")) {
                var replicator = replicators.getReplicator((PeerId) arguments[1]);
                waitUntil(
                        "the added member responds",
                        () -> Replicator.getNextIndex(replicator) > node.getLastLogIndex());
                delayedWaitCount.incrementAndGet();
            }
            return method.invoke(replicators, arguments);
        }));
    }
}
