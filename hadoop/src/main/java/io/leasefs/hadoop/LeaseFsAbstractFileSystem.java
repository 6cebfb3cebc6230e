package io.leasefs.hadoop;

import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.DelegateToFileSystem;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;

/**
 * Serves {@code leasefs://} to {@code FileContext}, once {@code fs.AbstractFileSystem.leasefs.impl} names this class.
 * The overrides replace inherited methods that check first and act later with single atomic operations.
 */
public final class LeaseFsAbstractFileSystem extends DelegateToFileSystem {
    /** {@code FileContext} may create an instance per call and never closes one, so they share their clients. */
    private static final Map<ClientConfig, LeaseFsClient> SHARED_CLIENTS = new ConcurrentHashMap<>();

    public LeaseFsAbstractFileSystem(URI uri, Configuration configuration) throws IOException, URISyntaxException {
        super(uri, new SharedClientFileSystem(), configuration, LeaseFsBaseFileSystem.SCHEME, false);
    }

    @Override
    public FSDataOutputStream createInternal(
            Path path,
            EnumSet<CreateFlag> flags,
            FsPermission permission,
            int bufferSize,
            short replication,
            long blockSize,
            Progressable progress,
            Options.ChecksumOpt checksumOption,
            boolean createParents)
            throws IOException {
        return getDelegate().createOutput(path, flags, createParents);
    }

    @Override
    public void mkdir(Path path, FsPermission permission, boolean createParents) throws IOException {
        getDelegate().createDirectory(path, createParents);
    }

    @Override
    public void renameInternal(Path source, Path target, boolean overwrite) throws IOException {
        getDelegate().rename(source, target, overwrite ? Options.Rename.OVERWRITE : Options.Rename.NONE);
    }

    @Override
    public RemoteIterator<FileStatus> listStatusIterator(Path path) throws IOException {
        return getDelegate().listStatusIterator(path);
    }

    private LeaseFsBaseFileSystem getDelegate() {
        return (LeaseFsBaseFileSystem) fsImpl;
    }

    private static final class SharedClientFileSystem extends LeaseFsBaseFileSystem {
        @Override
        LeaseFsClient connectClient(ClientConfig config) {
            return SHARED_CLIENTS.computeIfAbsent(config, LeaseFsClient::connect);
        }
    }
}
