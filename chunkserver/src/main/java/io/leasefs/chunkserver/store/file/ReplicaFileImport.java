package io.leasefs.chunkserver.store.file;

import com.google.common.primitives.Longs;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.file.ReplicaFileName.Kind;
import io.leasefs.chunkserver.store.packet.IndexFooter;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.protocol.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Turns files of packets of version 1 that another store has written into replica files. Methods without a future block. */
public record ReplicaFileImport(FileReplicaStore store) {
    /** Ends the name of a file that is not complete. The file store ignores it. */
    static final String PENDING_SUFFIX = ".migrating";

    public static String getPendingPath(long number) {
        return ReplicaFileName.DIRECTORY + "/" + number + PENDING_SUFFIX;
    }

    public static String getSealedPath(long serialNumber, ReplicaHeader header) {
        return new ReplicaFileName(Kind.SEALED, serialNumber, header).getPath();
    }

    /** Returns the numbers in the paths of the pending files, after it has made the directory durable. */
    public List<Long> listPendingFiles() throws IOException {
        List<Long> numbers = new ArrayList<>();
        store.inventory.loadNames(name -> {
            Long number = name.endsWith(PENDING_SUFFIX) ? Longs.tryParse(name.replace(PENDING_SUFFIX, "")) : null;
            if (number != null) {
                numbers.add(number);
            }
        });
        return numbers;
    }

    /** Replaces whatever follows the packets with their footer, durably. */
    public void writeFooter(String path, ReplicaHeader header, PacketIndex index) throws IOException {
        try (DiskFile file = store.disk.openFile(path)) {
            file.truncate(index.packetBytes());
            file.appendDurably(
                    index.packetBytes(), IndexFooter.encodeFooter(header.chunkId(), header.version(), index));
        }
    }

    /** Renames a synced file. That is durable after {@link #syncDirectory}. */
    public SealedReplica installSealedFile(String path, long serialNumber, ReplicaHeader header, boolean isCorrupt)
            throws IOException {
        var name = new ReplicaFileName(isCorrupt ? Kind.CORRUPT : Kind.SEALED, serialNumber, header);
        store.disk.renameFile(path, name.getPath());
        return new SealedReplicaFile(store, name);
    }

    /** Renames a synced file, and returns its new path. The store serves it from its next load on. */
    public String installUnsealedFile(String path, long serialNumber, ReplicaHeader header) throws IOException {
        String newPath =
                new ReplicaFileName(header.isFenced() ? Kind.FENCED : Kind.OPEN, serialNumber, header).getPath();
        if (!newPath.equals(path)) {
            store.disk.renameFile(path, newPath);
        }
        return newPath;
    }

    public CompletableFuture<Void> syncDirectory() {
        return store.directorySyncer.syncDirectory();
    }
}
