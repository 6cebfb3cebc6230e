package io.leasefs.metadata.raft.storage;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.leasefs.metadata.raft.StorageDevice;
import io.leasefs.protocol.io.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** The current term and vote. Unlike JRaft's own file it has a checksum, and it is not rewritten at shutdown. */
public final class TermFile implements RaftMetaStorage {
    private final Path file;
    private final StorageDevice device;
    private final Consumer<Throwable> onFatalError;
    private volatile BiPredicate<Long, PeerId> voteFilter = (_, _) -> true;
    private volatile boolean isWriting;
    private volatile long term;
    private volatile PeerId votedFor = PeerId.emptyPeer();

    /** Reads {@code file}, and throws if it is missing or damaged. */
    TermFile(Path file, StorageDevice device, Consumer<Throwable> onFatalError) throws IOException {
        this.file = file;
        this.device = device;
        this.onFatalError = onFatalError;
        var input = new DataInputStream(new ByteArrayInputStream(ChecksummedFiles.readChecksummedFile(file)));
        term = input.readLong();
        String candidate = input.readUTF();
        var peer = new PeerId();
        if (term < 0 || !(candidate.isEmpty() || peer.parse(candidate))) {
            throw new DamagedStateException("%s has an invalid term or vote".formatted(file));
        }
        votedFor = peer;
    }

    static void writeFile(Path file, long term, PeerId votedFor) throws IOException {
        ChecksummedFiles.writeChecksummedFile(file, encodeVote(term, votedFor));
    }

    private static byte[] encodeVote(long term, PeerId votedFor) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeLong(term);
        output.writeUTF(votedFor.isEmpty() ? "" : votedFor.toString());
        return output.toByteArray();
    }

    /** Refuses each vote, given as term and candidate, that fails {@code voteFilter}. JRaft then does not cast it. */
    public void setVoteFilter(BiPredicate<Long, PeerId> voteFilter) {
        this.voteFilter = voteFilter;
    }

    public boolean isWriting() {
        return isWriting;
    }

    @Override
    public boolean setTermAndVotedFor(long newTerm, PeerId candidate) {
        // JRaft keeps a refused term and vote in memory, so they are stored too.
        return storeVote(newTerm, candidate) && voteFilter.test(newTerm, candidate);
    }

    private boolean storeVote(long newTerm, PeerId candidate) {
        isWriting = true;
        try {
            Path temporaryFile = DurableFiles.getTemporaryFile(file);
            device.writeTermFile(temporaryFile, ChecksummedFiles.addChecksum(encodeVote(newTerm, candidate)));
            DurableFiles.renamePath(temporaryFile, file);
        } catch (IOException e) {
            onFatalError.accept(e);
            return false;
        } finally {
            isWriting = false;
        }
        term = newTerm;
        votedFor = candidate.copy();
        return true;
    }

    @Override
    public boolean setTerm(long newTerm) {
        return setTermAndVotedFor(newTerm, votedFor);
    }

    @Override
    public boolean setVotedFor(PeerId candidate) {
        return setTermAndVotedFor(term, candidate);
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public PeerId getVotedFor() {
        return votedFor;
    }

    @Override
    public boolean init(RaftMetaStorageOptions options) {
        return true;
    }

    @Override
    public void shutdown() {}
}
