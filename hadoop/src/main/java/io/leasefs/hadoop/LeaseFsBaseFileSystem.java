package io.leasefs.hadoop;

import static com.google.common.base.Preconditions.checkArgument;
import static io.leasefs.hadoop.HadoopExceptions.createNotFileException;
import static io.leasefs.hadoop.HadoopExceptions.translateCreationException;
import static io.leasefs.hadoop.HadoopExceptions.translateException;
import static org.apache.hadoop.fs.impl.PathCapabilitiesSupport.validatePathCapabilityArgs;

import com.google.common.io.ByteStreams;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.InodeClient;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.ResolvedListing;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.AlreadyExistsException;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.ErrorCode;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.CommonPathCapabilities;
import org.apache.hadoop.fs.CompositeCrcFileChecksum;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileChecksum;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.fs.InvalidPathException;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.io.MultipleIOException;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.util.DataChecksum;
import org.apache.hadoop.util.Progressable;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;
import org.apache.hadoop.util.functional.RemoteIterators;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The Hadoop file system for {@code leasefs://NAME/path}. NAME is only a label: the cluster is the one in the client
 * configuration file that {@value #CONFIG_KEY} or {@code LEASEFS_CONFIG} names. Where Hadoop's specification leaves
 * a choice, it behaves as HDFS does.
 *
 * <p>{@code ServiceLoader} loads this class for every scheme, so it needs nothing that Hadoop 3.3.4 lacks. With a later
 * Hadoop it makes {@link LeaseFsFileSystem} the default implementation.
 */
@SuppressWarnings("NullAway.Init") // Hadoop calls initialize before any other method.
public class LeaseFsBaseFileSystem extends FileSystem {
    public static final String SCHEME = "leasefs";
    public static final String CONFIG_KEY = "fs.leasefs.config";

    /** If true, a file whose end is unknown appears with its proven length, in streams, statuses and listings. */
    public static final String READ_PREFIX_KEY = "fs.leasefs.read-prefix";

    private static final long DEFAULT_BLOCK_BYTES = 64L << 20;

    private static final int CHECKSUM_BUFFER_BYTES = 1 << 20;

    /** HDFS's default. It has no effect on a composite CRC. */
    private static final int REPORTED_BYTES_PER_CRC = 512;

    static {
        if (FileSystem.class.getResource("LeaseRecoverable.class") != null) {
            Configuration.addDefaultResource("leasefs-default.xml");
        }
    }

    private final Set<HadoopOutputStream> openOutputs = ConcurrentHashMap.newKeySet();

    private final AtomicBoolean hasWarnedOfPermissions = new AtomicBoolean();

    private URI uri;
    private StatusConverter converter;
    private LeaseFsClient client;
    private volatile Path workingDirectory;

    @Override
    public void initialize(URI name, Configuration configuration) throws IOException {
        super.initialize(name, configuration);
        setConf(configuration);
        uri = URI.create(SCHEME + "://" + (name.getRawAuthority() != null ? name.getRawAuthority() : "/"));
        converter =
                new StatusConverter(uri, UserGroupInformation.getCurrentUser().getShortUserName());
        workingDirectory = getHomeDirectory();
        String configFile = configuration.getTrimmed(CONFIG_KEY, "");
        client = connectClient(
                configFile.isEmpty()
                        ? ClientConfig.loadDefault()
                        : ClientConfig.load(java.nio.file.Path.of(configFile)));
    }

    LeaseFsClient connectClient(ClientConfig config) {
        return LeaseFsClient.connect(config);
    }

    @Override
    public String getScheme() {
        return SCHEME;
    }

    @Override
    public URI getUri() {
        return uri;
    }

    /** Returns null, because there are no delegation tokens. The default would resolve NAME as a host name. */
    @Override
    public @Nullable String getCanonicalServiceName() {
        return null;
    }

    @Override
    public Path getHomeDirectory() {
        return new Path(SCHEME, uri.getAuthority(), "/user/" + converter.userName());
    }

    @Override
    public Path getWorkingDirectory() {
        return workingDirectory;
    }

    @Override
    public void setWorkingDirectory(Path directory) {
        workingDirectory = makeQualified(directory);
    }

    @Override
    public FSDataInputStream open(Path path, int bufferSize) throws IOException {
        return new FSDataInputStream(new HadoopInputStream(
                callRead(path, readsPrefix() ? client::openPrefix : client::openFile), statistics));
    }

    @Override
    public FSDataOutputStream create(
            Path path,
            FsPermission permission,
            boolean overwrite,
            int bufferSize,
            short replication,
            long blockSize,
            Progressable progress)
            throws IOException {
        return createOutput(
                path,
                overwrite ? EnumSet.of(CreateFlag.CREATE, CreateFlag.OVERWRITE) : EnumSet.of(CreateFlag.CREATE),
                true);
    }

    @Override
    public FSDataOutputStream create(
            Path path,
            FsPermission permission,
            EnumSet<CreateFlag> flags,
            int bufferSize,
            short replication,
            long blockSize,
            Progressable progress,
            Options.ChecksumOpt checksumOption)
            throws IOException {
        return createOutput(path, flags, true);
    }

    @Override
    public FSDataOutputStream createNonRecursive(
            Path path,
            FsPermission permission,
            EnumSet<CreateFlag> flags,
            int bufferSize,
            short replication,
            long blockSize,
            Progressable progress)
            throws IOException {
        return createOutput(path, flags, false);
    }

    @Override
    public FSDataOutputStream append(Path path, int bufferSize, Progressable progress) throws IOException {
        return wrapOutput(callWrite(path, client::appendFile));
    }

    /**
     * Moves {@code source} to {@code target}, or into it if it is a directory. Returns false if {@code source} or
     * the new parent is missing, the new path exists, or it lies below {@code source}.
     */
    @Override
    public boolean rename(Path source, Path target) throws IOException {
        String sourceName = getPathName(source);
        String targetName = getPathName(target);
        statistics.incrementWriteOps(1);
        try {
            if (sourceName.equals(targetName)) {
                return !client.getStatus(sourceName).isDirectory();
            }
            movePath(sourceName, targetName);
            return true;
        } catch (LeaseFsException error) {
            return switch (error.getCode()) {
                case NOT_FOUND, ALREADY_EXISTS, INVALID_ARGUMENT -> false;
                default -> throw translateCreationException(error);
            };
        }
    }

    private void movePath(String sourceName, String targetName) throws IOException {
        while (true) {
            try {
                client.renamePath(sourceName, targetName, false);
                return;
            } catch (AlreadyExistsException existingTarget) {
                try {
                    client.renamePath(
                            sourceName,
                            targetName + "/" + FilePath.parse(sourceName).getName(),
                            false);
                    return;
                } catch (NotFoundException error) {
                    // The source or the target was deleted between the two steps.
                } catch (LeaseFsException error) {
                    throw error.getCode() == ErrorCode.NOT_DIRECTORY ? existingTarget : error;
                }
            }
        }
    }

    /** Renames atomically, also with {@code OVERWRITE}. {@code target} is the full new path. */
    @Override
    @SuppressWarnings("deprecation") // FileContext and Trash rename through this method.
    public void rename(Path source, Path target, Options.Rename... options) throws IOException {
        String sourceName = getPathName(source);
        String targetName = getPathName(target);
        statistics.incrementWriteOps(1);
        try {
            if (sourceName.equals(targetName)) {
                client.getStatus(sourceName);
                throw new FileAlreadyExistsException("source and target are both " + sourceName);
            }
            client.renamePath(sourceName, targetName, Arrays.asList(options).contains(Options.Rename.OVERWRITE));
        } catch (LeaseFsException error) {
            throw translateCreationException(error);
        }
    }

    /** Returns false if {@code path} is missing or is the root, which is never deleted or emptied. */
    @Override
    public boolean delete(Path path, boolean recursive) throws IOException {
        return callWrite(path, pathName -> {
            try {
                client.deletePath(pathName, recursive);
                return true;
            } catch (LeaseFsException error) {
                if (error instanceof NotFoundException
                        || (error.getCode() == ErrorCode.INVALID_ARGUMENT && pathName.equals("/"))) {
                    return false;
                }
                throw error;
            }
        });
    }

    @Override
    public void setPermission(Path path, FsPermission permission) {
        warnOfPermissions("setPermission", path);
    }

    @Override
    public void setOwner(Path path, @Nullable String userName, @Nullable String groupName) {
        warnOfPermissions("setOwner", path);
    }

    /** These calls cannot fail, because MapReduce and Spark make them for every job. */
    private void warnOfPermissions(String methodName, Path path) {
        if (!hasWarnedOfPermissions.getAndSet(true)) {
            LoggerFactory.getLogger(LeaseFsBaseFileSystem.class)
                    .warn(
                            "{} on {} has no effect: LeaseFS stores no owners or modes, and only the prefixes of tokens restrict access."
                                    + " Further calls of setPermission and setOwner are not logged",
                            methodName,
                            path);
        }
    }

    @Override
    public boolean mkdirs(Path path, FsPermission permission) throws IOException {
        createDirectory(path, true);
        return true;
    }

    @Override
    public FileStatus getFileStatus(Path path) throws IOException {
        return converter.convertFileStatus(callRead(path, readsPrefix() ? client::getPrefixStatus : client::getStatus));
    }

    private boolean readsPrefix() {
        return getConf().getBoolean(READ_PREFIX_KEY, false);
    }

    @Override
    public FileStatus[] listStatus(Path path) throws IOException {
        return RemoteIterators.toList(listStatusIterator(path)).toArray(FileStatus[]::new);
    }

    @Override
    public RemoteIterator<FileStatus> listStatusIterator(Path path) throws IOException {
        Path qualifiedPath = makeQualified(path);
        var listing = new ResolvedListing(client, readsPrefix());
        var entries = new ListingIterator(startAfterName -> callRead(
                qualifiedPath,
                pathName ->
                        listing.listPage(() -> new InodeClient(client).listLoggedPage(pathName, startAfterName, 0))));
        return RemoteIterators.mappingRemoteIterator(entries, converter::convertFileStatus);
    }

    @Override
    protected RemoteIterator<LocatedFileStatus> listLocatedStatus(Path path, PathFilter filter) throws IOException {
        return RemoteIterators.mappingRemoteIterator(
                RemoteIterators.filteringRemoteIterator(
                        listStatusIterator(path), status -> filter.accept(status.getPath())),
                status -> new LocatedFileStatus(status, status.isFile() ? findBlockLocations(status) : null));
    }

    @Override
    public BlockLocation @Nullable [] getFileBlockLocations(@Nullable FileStatus status, long offset, long length)
            throws IOException {
        if (status == null) {
            return null;
        }
        if (offset < 0 || length < 0) {
            throw new IllegalArgumentException("offset " + offset + " or length " + length + " is negative");
        }
        return status.isDirectory()
                ? new BlockLocation[0]
                : callRead(status.getPath(), pathName -> fetchBlockLocations(pathName, offset, length));
    }

    /** Reads the first {@code length} bytes, and returns their CRC32C as HDFS does in its mode {@code COMPOSITE_CRC}. */
    @Override
    public FileChecksum getFileChecksum(Path path, long length) throws IOException {
        checkArgument(length >= 0, "length %s is negative", length);
        var checksum = new CRC32C();
        try (InputStream input = ByteStreams.limit(open(path), length)) {
            byte[] buffer = new byte[CHECKSUM_BUFFER_BYTES];
            for (int byteCount; (byteCount = input.read(buffer)) >= 0; ) {
                checksum.update(buffer, 0, byteCount);
            }
        }
        return new CompositeCrcFileChecksum(
                (int) checksum.getValue(), DataChecksum.Type.CRC32C, REPORTED_BYTES_PER_CRC);
    }

    @Override
    public FsStatus getStatus(Path path) throws IOException {
        statistics.incrementReadOps(1);
        return StatusConverter.convertClusterStatus(HadoopExceptions.translateRefusal(client::getClusterStatus));
    }

    /** Fences the file's writer and starts its recovery. Returns whether the file is already closed. */
    public boolean recoverLease(Path path) throws IOException {
        return callWrite(path, client::startLeaseRecovery);
    }

    public boolean isFileClosed(Path path) throws IOException {
        // Unlike getStatus, a listing does not fail while the length of an open file is unavailable.
        var listing = callRead(path, pathName -> new InodeClient(client).listLoggedPage(pathName, "", 1));
        if (listing.isDirectory()) {
            throw createNotFileException(path);
        }
        return !listing.entries().get(0).isOpen();
    }

    @Override
    public boolean hasPathCapability(Path path, String capability) throws IOException {
        return switch (validatePathCapabilityArgs(makeQualified(path), capability)) {
            case CommonPathCapabilities.FS_APPEND,
                    CommonPathCapabilities.FS_CHECKSUMS,
                    CommonPathCapabilities.ABORTABLE_STREAM -> true;
            default -> super.hasPathCapability(path, capability);
        };
    }

    @Override
    @SuppressWarnings("deprecation") // The overload with a path calls this one.
    public long getDefaultBlockSize() {
        return DEFAULT_BLOCK_BYTES;
    }

    @Override
    @SuppressWarnings("deprecation") // The overload with a path calls this one.
    public short getDefaultReplication() {
        return Protocols.REPLICA_COUNT;
    }

    /** Sets the modification time unless it is -1. LeaseFS stores no access time. */
    @Override
    public void setTimes(Path path, long modificationTimeMillis, long accessTimeMillis) throws IOException {
        if (modificationTimeMillis == -1) {
            getFileStatus(path);
            return;
        }
        callWrite(path, pathName -> {
            client.setModificationTime(pathName, modificationTimeMillis);
            return true;
        });
    }

    /** Changes nothing, and returns whether {@code path} is a file that has this replica count. */
    @Override
    public boolean setReplication(Path path, short replication) throws IOException {
        return replication == Protocols.REPLICA_COUNT && getFileStatus(path).isFile();
    }

    /**
     * Closes the open output streams, which makes their bytes durable, and then the client. Hadoop also calls this when
     * the JVM shuts down, possibly in the middle of a record. A stream that has flushed then ends at its last flush point.
     */
    @Override
    public void close() throws IOException {
        List<IOException> errors = new ArrayList<>();
        for (HadoopOutputStream output : openOutputs) {
            try {
                if (isJvmShuttingDown()) {
                    output.closeAtShutdown();
                } else {
                    output.close();
                }
            } catch (IOException error) {
                errors.add(error);
            }
        }
        try {
            super.close();
        } finally {
            // Hadoop also closes an instance whose initialization failed.
            if (client != null) {
                client.close();
            }
        }
        if (!errors.isEmpty()) {
            throw MultipleIOException.createIOException(errors);
        }
    }

    /** Asks the JVM, because Hadoop's own flag is set by a shutdown hook that races with the application's hooks. */
    private static boolean isJvmShuttingDown() {
        try {
            Runtime.getRuntime().removeShutdownHook(new Thread(() -> {}));
            return false;
        } catch (IllegalStateException shutdownInProgress) {
            return true;
        }
    }

    FSDataOutputStream createOutput(Path path, EnumSet<CreateFlag> flags, boolean createParents) throws IOException {
        CreateFlag.validate(flags);
        boolean isAppend = flags.contains(CreateFlag.APPEND);
        if (!flags.contains(CreateFlag.CREATE)) {
            if (isAppend) {
                return append(path);
            }
            CreateFlag.validate(path, exists(path), flags);
        }
        String pathName = getPathName(path);
        CreateOptions options = CreateOptions.DEFAULT
                .withOverwrite(flags.contains(CreateFlag.OVERWRITE))
                .withCreateParents(createParents);
        statistics.incrementWriteOps(1);
        while (true) {
            try {
                return wrapOutput(client.createFile(pathName, options));
            } catch (LeaseFsException error) {
                if (!isAppend || !(error instanceof AlreadyExistsException)) {
                    throw translateCreationException(error);
                }
            }
            try {
                return wrapOutput(client.appendFile(pathName));
            } catch (NotFoundException error) {
                // The file was deleted between the two steps.
            } catch (LeaseFsException error) {
                throw translateException(error, path);
            }
        }
    }

    /** Creates a directory. As in HDFS, an existing directory is no error. */
    void createDirectory(Path path, boolean createParents) throws IOException {
        String pathName = getPathName(path);
        statistics.incrementWriteOps(1);
        while (true) {
            try {
                client.createDirectory(pathName, createParents);
                return;
            } catch (LeaseFsException error) {
                if (createParents || !(error instanceof AlreadyExistsException)) {
                    throw translateCreationException(error);
                }
            }
            try {
                if (getFileStatus(path).isFile()) {
                    throw new FileAlreadyExistsException(pathName + " already exists as a file");
                }
                return;
            } catch (FileNotFoundException error) {
                // The path was deleted between the two steps.
            }
        }
    }

    private FSDataOutputStream wrapOutput(LeaseFsOutputStream output) {
        var stream = new HadoopOutputStream(output, openOutputs::remove);
        openOutputs.add(stream);
        return new FSDataOutputStream(stream, statistics, output.getPosition());
    }

    /** Returns the locations of a listed file, or none if it has been deleted or renamed since. */
    private BlockLocation[] findBlockLocations(FileStatus status) throws IOException {
        return callRead(status.getPath(), pathName -> {
            try {
                return fetchBlockLocations(pathName, 0, status.getLen());
            } catch (NotFoundException error) {
                return new BlockLocation[0];
            }
        });
    }

    private BlockLocation[] fetchBlockLocations(String pathName, long offset, long length) throws IOException {
        return client.getChunkLocations(pathName, offset, length).stream()
                .map(StatusConverter::convertLocation)
                .toArray(BlockLocation[]::new);
    }

    private <T> T callRead(Path path, FunctionRaisingIOE<String, T> operation) throws IOException {
        statistics.incrementReadOps(1);
        return callClient(path, operation);
    }

    private <T> T callWrite(Path path, FunctionRaisingIOE<String, T> operation) throws IOException {
        statistics.incrementWriteOps(1);
        return callClient(path, operation);
    }

    private <T> T callClient(Path path, FunctionRaisingIOE<String, T> operation) throws IOException {
        try {
            return operation.apply(getPathName(path));
        } catch (LeaseFsException error) {
            throw translateException(error, path);
        }
    }

    /** Returns the validated, absolute LeaseFS path of {@code path}. */
    private String getPathName(Path path) {
        checkPath(path);
        String pathName = fixRelativePart(path).toUri().getPath();
        try {
            return FilePath.parse(pathName).toString();
        } catch (LeaseFsException error) {
            throw new InvalidPathException(pathName, error.getMessage());
        }
    }
}
