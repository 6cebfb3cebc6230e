package io.leasefs.metadata.raft.jraft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.concurrent.Semaphore;
import org.slf4j.LoggerFactory;

/**
 * A snapshot download whose {@link #join} waits for its thread even after a cancellation. JRaft's returns at once,
 * although the thread may still write, rename or delete the temporary directory that the next snapshot uses.
 */
public class JoinableCopier extends LocalSnapshotCopier {
    private final String groupId;
    private final Semaphore copyPermit = new Semaphore(1);

    public JoinableCopier(String groupId) {
        this.groupId = groupId;
    }

    /** JRaft splits the leader's address at its first colon, which fails for an IPv6 literal. */
    @Override
    public boolean init(String uri, SnapshotCopierOptions options) {
        int pathIndex = uri.lastIndexOf('/');
        var leader = new PeerId();
        if (!leader.parse(uri.substring(Snapshot.REMOTE_SNAPSHOT_URI_SCHEME.length(), pathIndex))
                || !super.init(Snapshot.REMOTE_SNAPSHOT_URI_SCHEME + "unused:0" + uri.substring(pathIndex), options)) {
            return false;
        }
        RaftInternals.COPIER_ENDPOINT.set(RaftInternals.FILE_COPIER.get(this), leader.getEndpoint());
        return true;
    }

    @Override
    public void start() {
        RaftInternals.COPIER_FUTURE.setVolatile(this, ThreadPoolsFactory.runInThread(groupId, this::copySnapshot));
    }

    @Override
    public void join() throws InterruptedException {
        super.join();
        copyPermit.acquire();
        copyPermit.release();
    }

    private void copySnapshot() {
        copyPermit.acquireUninterruptibly();
        try {
            // A cancellation sets the error first, so a task that gets the permit after join does nothing.
            if (isOk()) {
                RaftInternals.copySnapshot(this);
            }
        } catch (RuntimeException e) {
            // JRaft would count the download as running forever, refuse all later ones, and hang at its shutdown.
            LoggerFactory.getLogger(JoinableCopier.class).warn("An image download has failed", e);
            setError(RaftError.EINTERNAL, "the download has failed");
        } finally {
            copyPermit.release();
        }
    }
}
