package io.leasefs.metadata.raft.jraft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.util.Endpoint;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot storage whose readers take the term, index and members from memory. JRaft would read them from a file table
 * that has no checksum, at each download.
 */
public abstract class VerifiedSnapshotStorage extends LocalSnapshotStorage {
    private final Path directory;
    private final List<String> fileNames;
    private final RaftOptions raftOptions;
    private final Map<Long, SnapshotMeta> positionsByIndex = new ConcurrentHashMap<>();
    private volatile @Nullable Endpoint serverAddress;

    protected VerifiedSnapshotStorage(
            Path directory, Path temporaryDirectory, List<String> fileNames, RaftOptions raftOptions) {
        super(directory.toString(), temporaryDirectory.toString(), raftOptions);
        this.directory = directory;
        this.fileNames = fileNames;
        this.raftOptions = raftOptions;
    }

    /** Records the verified position of a snapshot, before that snapshot becomes the current one. */
    protected void recordPosition(SnapshotMeta position) {
        long currentIndex = getLastSnapshotIndex();
        positionsByIndex.keySet().removeIf(index -> index != currentIndex);
        positionsByIndex.put(position.getLastIncludedIndex(), position);
    }

    @Override
    public void setServerAddr(Endpoint address) {
        super.setServerAddr(address);
        serverAddress = address;
    }

    @Override
    public @Nullable SnapshotReader open() {
        var lock = (Lock) RaftInternals.STORAGE_LOCK.get(this);
        lock.lock();
        try {
            long index = getLastSnapshotIndex();
            if (index == 0) {
                return null;
            }
            Path snapshot = directory.resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + index);
            var reader = new LocalSnapshotReader(this, null, serverAddress, raftOptions, snapshot.toString());
            var table = (LocalSnapshotMetaTable) RaftInternals.READER_TABLE.get(reader);
            table.setMeta(Objects.requireNonNull(positionsByIndex.get(index), "the position of the snapshot"));
            fileNames.forEach(name -> table.addFile(name, LocalFileMeta.getDefaultInstance()));
            RaftInternals.retainSnapshot(this, index);
            return reader;
        } finally {
            lock.unlock();
        }
    }
}
