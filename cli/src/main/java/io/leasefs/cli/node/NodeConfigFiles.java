package io.leasefs.cli.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import io.leasefs.chunkserver.ChunkServerConfig;
import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.client.ClientConfig;
import io.leasefs.metadata.config.BackupSettings;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.config.TrashSettings;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.config.MonitoringAddress;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.config.Setting;
import io.leasefs.protocol.credentials.ListenerConfig;
import io.leasefs.protocol.credentials.NodeCredentials;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the configuration files of nodes. A relative directory is resolved against the file's directory. */
public final class NodeConfigFiles {
    public static final String CLUSTER_ID = "cluster.id";
    public static final String METADATA_ADDRESSES = "metadata.addresses";
    public static final String ADDRESS = "address";
    public static final String NAME = "name";
    public static final String FAILURE_DOMAIN = "failure.domain";
    public static final String DATA_DIRECTORY = "data.directory";
    public static final String DATA_DIRECTORIES = "data.directories";
    public static final String JOURNAL_DIRECTORY = "journal.directory";
    public static final String JOURNAL_SIZE = "journal.size";
    public static final String CHUNK_SIZE = "chunk.size";
    public static final String LEASE_TIMEOUT = "lease.timeout";
    public static final String DEAD_SERVER_TIMEOUT = "dead.server.timeout";
    public static final String PARTITION_HOLD_TIMEOUT = "partition.hold.timeout";
    public static final String TRASH_PERIOD = "trash.period";
    private static final String TRASH_MAX_FILES = "trash.max.files";
    private static final String MULTIPART_TIMEOUT = "multipart.timeout";
    private static final String REPLICA_SETS = "replica.sets";
    private static final String IMAGE_THRESHOLD = "image.threshold";
    private static final String BACKUP_DIRECTORY = "backup.directory";
    private static final String BACKUP_INTERVAL = "backup.interval";
    private static final String BACKUP_DAYS = "backup.days";
    private static final String SCRUB_PERIOD = "scrub.period";
    private static final String SCRUB_RATE = "scrub.rate";
    private static final String COPY_RATE = "copy.rate";

    public static final List<Setting> STORAGE_NODE_SETTINGS = List.of(
            NodeCredentials.DIRECTORY_SETTING,
            MonitoringAddress.SETTING,
            new Setting(
                    ListenerConfig.LISTEN_ADDRESS_KEY,
                    "`address`",
                    "the `host:port` that a metadata server or chunk server binds, such as `0.0.0.0:7400`"));

    public static final List<Setting> METADATA_SERVER_SETTINGS = List.of(
            Setting.createRequired(ADDRESS, "this server, spelled as in `metadata.addresses`"),
            Setting.createRequired(DATA_DIRECTORY, "holds the log and the images"),
            Setting.createOptional(
                    FAILURE_DOMAIN, "this server's zone or rack. The status warns if one zone holds a majority"),
            Setting.createSize(
                    CHUNK_SIZE,
                    MetadataSettings.DEFAULT.chunkSizeBytes(),
                    "the bytes in a full chunk, from `64KiB` to `1GiB`. A recording without a leader makes larger ones"),
            Setting.createDuration(
                    LEASE_TIMEOUT,
                    MetadataSettings.DEFAULT.leaseTimeout(),
                    "a silent writer's files are closed after this time. A failover [restarts the"
                            + " count](guarantees.md#p6-a-safe-failover). A lower value applies to clients that connect"
                            + " after the change"),
            Setting.createDuration(
                    DEAD_SERVER_TIMEOUT,
                    MetadataSettings.DEFAULT.deadServerTimeout(),
                    "a silent chunk server's chunks are re-replicated after this time"),
            Setting.createDuration(
                    PARTITION_HOLD_TIMEOUT,
                    MetadataSettings.DEFAULT.partitionHoldTimeout(),
                    "replaces `dead.server.timeout` while many servers are silent at once"),
            Setting.createDuration(
                    TRASH_PERIOD,
                    MetadataSettings.DEFAULT.trash().period(),
                    "a deleted file can be [restored](../guides/retention-and-trash.md) for this time"),
            Setting.createValue(
                    TRASH_MAX_FILES,
                    MetadataSettings.DEFAULT.trash().maxFileCount(),
                    "bounds the memory of the trash: it holds this many deleted files, and this many expired"
                            + " ones, beside its largest tree. Beyond that, entries are [purged"
                            + " early](../guides/retention-and-trash.md#trash)"),
            Setting.createDuration(
                    MULTIPART_TIMEOUT,
                    MetadataSettings.DEFAULT.trash().multipartTimeout(),
                    "a [multipart upload](s3.md#multipart-uploads) is removed after this time without a part"),
            Setting.createValue(
                    REPLICA_SETS,
                    MetadataSettings.DEFAULT_REPLICA_SETS_PER_SERVER,
                    "the mean number of [replica sets](../design/placement.md#replica-sets) per chunk server, up to 400. Fewer make a loss rarer and a repair slower. `0` places chunks on any servers"),
            Setting.createSize(
                    IMAGE_THRESHOLD,
                    MetadataNodeConfig.DEFAULT_IMAGE_THRESHOLD_BYTES,
                    "the log bytes after which this server writes a new image. If a 24th of the last image's"
                            + " size is more, that is the threshold"),
            Setting.createOptional(
                    BACKUP_DIRECTORY,
                    "an existing directory outside `data.directory`, to which this server writes"
                            + " [backups](../guides/backup-and-restore.md#scheduled-backups) while it leads"),
            Setting.createDuration(BACKUP_INTERVAL, BackupSettings.DEFAULT_INTERVAL, "the time between two backups"),
            Setting.createValue(
                    BACKUP_DAYS, BackupSettings.DEFAULT_DAY_COUNT, "the number of days whose last backup is kept"));

    public static final List<Setting> CHUNK_SERVER_SETTINGS = List.of(
            Setting.createRequired(
                    NAME,
                    "unique in the cluster. If a server starts with only empty disks under a known name, the"
                            + " leader takes the earlier disks of that name for destroyed"),
            Setting.createRequired(ADDRESS, "where clients and peers reach the server"),
            new Setting(
                    FAILURE_DOMAIN,
                    "the name",
                    "shared by servers that can fail together: a rack, or a path such as `building-1/rack-7`, outermost first. See [placement](../design/placement.md)"),
            Setting.createRequired(DATA_DIRECTORIES, "one directory per disk"),
            Setting.createOptional(
                    JOURNAL_DIRECTORY,
                    "a directory on an SSD that only this server uses. It holds the [journals](../design/chunk-servers.md#the-journal),"
                            + " so that no flush waits for a hard disk. Without it each disk holds its own"),
            new Setting(
                    JOURNAL_SIZE,
                    "`16GiB` per disk",
                    "the size of the journals of all disks together. The default takes at most half of the SSD, or 0.1% of a"
                            + " data disk (up to `1GiB`, 2%). See [sizing](../guides/sizing.md#the-journal)"),
            Setting.createDuration(
                    SCRUB_PERIOD,
                    ChunkServerSettings.DEFAULT.scrubPeriod(),
                    "the time in which the scrubber reads every sealed replica once, if `scrub.rate` allows"),
            Setting.createSize(
                    SCRUB_RATE,
                    ChunkServerSettings.DEFAULT.scrubBytesPerSecond(),
                    "the most bytes per second that the scrubber reads from each disk"),
            Setting.createSize(
                    COPY_RATE,
                    ChunkServerSettings.DEFAULT.copyBytesPerSecond(),
                    "the most bytes per second that each disk receives for repair, unless `admin repair --rate` replaces"
                            + " it. The leader starts fewer copies while flushes slow down"));

    public static final List<String> METADATA_SERVER_KEYS =
            Setting.listKeys(ClientConfig.CLUSTER_SETTINGS, STORAGE_NODE_SETTINGS, METADATA_SERVER_SETTINGS);
    public static final List<String> CHUNK_SERVER_KEYS =
            Setting.listKeys(ClientConfig.CLUSTER_SETTINGS, STORAGE_NODE_SETTINGS, CHUNK_SERVER_SETTINGS);

    /** The settings of release 0.3.0 that have no effect. A file with them stays valid. */
    public static final List<String> OBSOLETE_KEYS = List.of("store", "compaction");

    private NodeConfigFiles() {}

    public static MetadataNodeConfig loadMetadataServerConfig(Path path) throws ConfigException {
        return readMetadataServerConfig(PropertiesFile.load(path, METADATA_SERVER_KEYS));
    }

    public static MetadataNodeConfig readMetadataServerConfig(PropertiesFile file) throws ConfigException {
        String address = file.getAddress(ADDRESS);
        List<String> memberAddresses = file.getAddresses(METADATA_ADDRESSES);
        if (!memberAddresses.contains(address)) {
            throw file.createError(ADDRESS, "is %s, which is not in %s".formatted(address, METADATA_ADDRESSES));
        }
        try {
            return new MetadataNodeConfig(
                    file.getValue(CLUSTER_ID, NodeConfigFiles::validateIdentifier),
                    address,
                    memberAddresses,
                    file.getValue(DATA_DIRECTORY, text -> resolveDirectory(file.getPath(), text)),
                    readMetadataSettings(file),
                    file.getSize(IMAGE_THRESHOLD, MetadataNodeConfig.DEFAULT_IMAGE_THRESHOLD_BYTES),
                    readBackupSettings(file));
        } catch (IllegalArgumentException error) {
            throw file.createError(error);
        }
    }

    private static @Nullable BackupSettings readBackupSettings(PropertiesFile file) throws ConfigException {
        if (file.hasKey(BACKUP_DIRECTORY)) {
            return new BackupSettings(
                    file.getValue(BACKUP_DIRECTORY, text -> resolveDirectory(file.getPath(), text)),
                    file.getDuration(BACKUP_INTERVAL, BackupSettings.DEFAULT_INTERVAL),
                    file.getInteger(BACKUP_DAYS, BackupSettings.DEFAULT_DAY_COUNT));
        }
        for (String key : List.of(BACKUP_INTERVAL, BACKUP_DAYS)) {
            if (file.hasKey(key)) {
                throw file.createError(key, "has no effect without " + BACKUP_DIRECTORY);
            }
        }
        return null;
    }

    public static ChunkServerConfig readChunkServerConfig(PropertiesFile file) throws ConfigException {
        String name = file.getValue(NAME, NodeConfigFiles::validateIdentifier);
        List<Path> dataDirectories = file.getList(DATA_DIRECTORIES, text -> resolveDirectory(file.getPath(), text));
        if (Set.copyOf(dataDirectories).size() < dataDirectories.size()) {
            throw file.createError(DATA_DIRECTORIES, "lists a directory more than once");
        }
        Path journalDirectory = file.hasKey(JOURNAL_DIRECTORY)
                ? file.getValue(JOURNAL_DIRECTORY, text -> resolveDirectory(file.getPath(), text))
                : null;
        if (journalDirectory != null && dataDirectories.contains(journalDirectory)) {
            throw file.createError(JOURNAL_DIRECTORY, "is also in " + DATA_DIRECTORIES);
        }
        return new ChunkServerConfig(
                file.getValue(CLUSTER_ID, NodeConfigFiles::validateIdentifier),
                name,
                file.getAddress(ADDRESS),
                readFailureDomain(file, name),
                file.getAddresses(METADATA_ADDRESSES),
                dataDirectories,
                journalDirectory);
    }

    public static ChunkServerSettings readChunkServerSettings(PropertiesFile file) throws ConfigException {
        ChunkServerSettings defaults = ChunkServerSettings.DEFAULT;
        try {
            return new ChunkServerSettings(
                    file.getDuration(SCRUB_PERIOD, defaults.scrubPeriod()),
                    file.getSize(SCRUB_RATE, defaults.scrubBytesPerSecond()),
                    file.getSize(COPY_RATE, defaults.copyBytesPerSecond()),
                    defaults.writeBufferBytes(),
                    defaults.sliceReplicaCount(),
                    defaults.heapBytes(),
                    file.getSize(JOURNAL_SIZE, defaults.journalBytes()));
        } catch (IllegalArgumentException error) {
            throw file.createError(error);
        }
    }

    /**
     * Reads the optional policy settings of {@code file}.
     *
     * @throws IllegalArgumentException if a value is out of range
     */
    public static MetadataSettings readMetadataSettings(PropertiesFile file) throws ConfigException {
        MetadataSettings defaults = MetadataSettings.DEFAULT;
        return new MetadataSettings(
                file.getSize(CHUNK_SIZE, defaults.chunkSizeBytes()),
                file.getDuration(LEASE_TIMEOUT, defaults.leaseTimeout()),
                file.getDuration(DEAD_SERVER_TIMEOUT, defaults.deadServerTimeout()),
                file.getDuration(PARTITION_HOLD_TIMEOUT, defaults.partitionHoldTimeout()),
                new TrashSettings(
                        file.getDuration(TRASH_PERIOD, defaults.trash().period()),
                        file.getValue(
                                TRASH_MAX_FILES,
                                Long::parseLong,
                                defaults.trash().maxFileCount()),
                        file.getDuration(MULTIPART_TIMEOUT, defaults.trash().multipartTimeout())),
                file.getInteger(REPLICA_SETS, defaults.replicaSetsPerServer()));
    }

    /** Quotes or a trailing comment would otherwise become part of a stored identity. */
    public static String readFailureDomain(PropertiesFile file, String defaultPath) throws ConfigException {
        return file.getValue(FAILURE_DOMAIN, NodeConfigFiles::validateIdentifier, defaultPath);
    }

    static String validateIdentifier(String text) {
        checkArgument(
                text.matches("[\\p{L}\\p{N}._:/-]{1,128}"),
                "\"%s\" must be 1 to 128 letters, digits or characters of \"._:/-\", without quotes or a comment",
                text);
        return text;
    }

    static Path resolveDirectory(Path configFile, String text) {
        checkArgument(
                !text.startsWith("~")
                        && !text.contains(" #")
                        && CharMatcher.anyOf("\"';").matchesNoneOf(text),
                "directory \"%s\" must be a plain path, without ~, quotes, semicolons or a comment",
                text);
        return configFile.toAbsolutePath().resolveSibling(text).normalize();
    }
}
