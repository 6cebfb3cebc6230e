package io.leasefs.verification.blackbox.fault;

import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.cluster.LocalNode.Role;
import io.leasefs.verification.blackbox.fault.FaultType.Target;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Creates the faults of a local cluster, and keeps those with a common target from overlapping. */
public final class LocalFaults {
    private final ProxiedCluster proxiedCluster;
    private final LocalCluster cluster;
    private final Duration maxFaultDuration;
    private final Map<Target, Lock> locks = new EnumMap<>(Target.class);

    public LocalFaults(ProxiedCluster proxiedCluster, Duration maxFaultDuration) {
        this.proxiedCluster = proxiedCluster;
        this.cluster = proxiedCluster.getCluster();
        this.maxFaultDuration = maxFaultDuration;
        for (Target target : Target.values()) {
            locks.put(target, new ReentrantLock(true));
        }
    }

    public Fault createFault(FaultType type, OutageCheck outageCheck) {
        return (random, log) -> {
            List<Lock> heldLocks = type.getTargets().stream().map(locks::get).toList();
            heldLocks.forEach(Lock::lock);
            try {
                for (LocalNode node : cluster.getNodes()) {
                    if (type.getTargets().contains(node.getRole() == Role.CHUNK ? Target.CHUNK : Target.METADATA)) {
                        checkRunning(node);
                    }
                }
                Duration duration =
                        maxFaultDuration.multipliedBy(random.nextInt(10, 101)).dividedBy(100);
                new FaultInjection(
                                proxiedCluster, random, duration, step -> log.accept(type + ": " + step), outageCheck)
                        .injectFault(type);
            } finally {
                heldLocks.forEach(Lock::unlock);
            }
        };
    }

    /** Fails if a node has exited by itself, as it does when one of its invariants is violated. */
    public void checkAllRunning() throws IOException {
        for (LocalNode node : cluster.getNodes()) {
            checkRunning(node);
        }
    }

    private static void checkRunning(LocalNode node) throws IOException {
        if (!node.isRunning()) {
            throw new IOException(node + " exited although no fault killed it; see its log");
        }
    }
}
