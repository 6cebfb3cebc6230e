package io.leasefs.chunkserver.volume;

import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LogPosition;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a server's disks their common identity. */
public final class StorageFormatter {
    private static final Logger LOG = LoggerFactory.getLogger(StorageFormatter.class);

    private StorageFormatter() {}

    /**
     * Formats the blank disks. They take the state of the formatted ones, or a new storage id if every disk is blank. A
     * disk that fails is skipped if another one has the server's state. Blocks.
     */
    public static void formatDisks(String clusterId, List<Disk> disks, RandomGenerator random) throws IOException {
        ServerState state = null;
        IOException readFailure = null;
        List<Disk> blankDisks = new ArrayList<>();
        for (Disk disk : disks) {
            ServerState diskState;
            try {
                diskState = StateFile.readState(disk);
            } catch (NoSuchFileException _) {
                blankDisks.add(disk);
                continue;
            } catch (IOException e) {
                readFailure = e;
                continue;
            }
            state = mergeStates(clusterId, state, disk, diskState);
        }
        if (state == null && readFailure != null) {
            throw readFailure;
        }
        for (Disk disk : blankDisks) {
            ServerState newState = state != null ? state : createState(clusterId, random);
            try {
                ReplicaStores.formatStore(disk);
                StateFile.createFile(disk, newState);
                state = newState;
            } catch (IOException e) {
                if (state == null) {
                    throw e;
                }
                LOG.error("Cannot format disk {}: {}", disk.getName(), e.toString());
            }
        }
    }

    /** Formats one blank disk of a server that may be running, with the identity that {@code otherDisks} have. Blocks. */
    public static void formatReplacement(String clusterId, Disk disk, List<Disk> otherDisks) throws IOException {
        if (StateFile.exists(disk)) {
            throw new IOException("data directory " + disk.getName() + " is already formatted");
        }
        ServerState state = null;
        for (Disk otherDisk : otherDisks) {
            ServerState diskState;
            try {
                diskState = StateFile.readState(otherDisk);
            } catch (IOException e) {
                LOG.warn("Cannot read the state of disk {}: {}", otherDisk.getName(), e.toString());
                continue;
            }
            state = mergeStates(clusterId, state, otherDisk, diskState);
        }
        if (state == null) {
            throw new IOException(
                    "no other data directory has the server's identity. If all disks are new, restart the server with --format");
        }
        ReplicaStores.formatStore(disk);
        StateFile.createFile(disk, state);
    }

    /** Combines the state of {@code disk} with that of the other disks, and refuses a disk of another server. */
    static ServerState mergeStates(String clusterId, @Nullable ServerState state, Disk disk, ServerState diskState)
            throws IOException {
        if (!diskState.clusterId().equals(clusterId)) {
            throw new IOException("data directory %s belongs to cluster %s, not to cluster %s"
                    .formatted(disk.getName(), diskState.clusterId(), clusterId));
        }
        if (state == null) {
            return diskState;
        }
        if (state.storageId() != diskState.storageId()) {
            throw new IOException("data directory %s has storage id %x, but the server's other directories have %x"
                    .formatted(disk.getName(), diskState.storageId(), state.storageId()));
        }
        return state.advanceTo(diskState);
    }

    private static ServerState createState(String clusterId, RandomGenerator random) {
        return new ServerState(
                clusterId,
                random.nextLong(1, Long.MAX_VALUE),
                LeaderTerm.getDefaultInstance(),
                LogPosition.getDefaultInstance(),
                ClusterVersions.VERSION_0);
    }
}
