package io.leasefs.verification.blackbox.fault;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;

/** The faults of a local cluster. docs/testing/fault-testing.md describes each. */
public enum FaultType {
    KILL_LEADER(Target.METADATA),
    KILL_METADATA_SERVERS(Target.METADATA),
    PAUSE_LEADER(Target.METADATA),
    PAUSE_METADATA_SERVERS(Target.METADATA),
    WIPE_METADATA_SERVER(Target.METADATA),
    ROLL_BACK_METADATA_SERVER(Target.METADATA),
    KILL_CHUNK_SERVERS(Target.CHUNK),
    PAUSE_CHUNK_SERVERS(Target.CHUNK),
    WIPE_CHUNK_SERVER(Target.CHUNK),
    ROLL_BACK_CHUNK_SERVER(Target.CHUNK),
    KILL_ALL(Target.METADATA, Target.CHUNK),
    ISOLATE_LEADER(Target.NETWORK),
    ISOLATE_LEADER_ONE_WAY(Target.NETWORK),
    ISOLATE_LEADER_FROM_FOLLOWERS(Target.NETWORK),
    ISOLATE_CLIENT(Target.NETWORK),
    PARTITION_HALVES(Target.NETWORK),
    BLOCK_RANDOM_LINKS(Target.NETWORK),
    TRANSFER_LEADERSHIP(Target.METADATA),
    SET_MEMBERS(Target.METADATA),
    REBALANCE(Target.CHUNK),
    FLAP_CHUNK_SERVERS(Target.METADATA, Target.CHUNK),
    FILL_DISKS(Target.CHUNK),
    WIPE_JOURNAL(Target.CHUNK),
    ROLL_BACK_JOURNAL(Target.CHUNK),
    SWAP_JOURNALS(Target.CHUNK),
    DELETE_LIVE_JOURNAL(Target.CHUNK),
    DETACH_DISKS(Target.CHUNK),
    ISOLATE_ZONE(Target.values()),
    KILL_ZONE(Target.values()),
    DESTROY_ZONE(Target.values());

    /** What a fault controls. Faults overlap in time only if they share no target. */
    enum Target {
        METADATA,
        CHUNK,
        NETWORK
    }

    private final ImmutableList<Target> targets;

    /** {@code targets} must be in declaration order, which is the lock order. */
    FaultType(Target... targets) {
        this.targets = ImmutableList.copyOf(targets);
    }

    ImmutableList<Target> getTargets() {
        return targets;
    }

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return Ascii.toLowerCase(name()).replace('_', '-');
    }
}
