package io.leasefs.cli.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import io.leasefs.chunkserver.ChunkServerConfig;
import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.chunkserver.store.CompactionMode;
import io.leasefs.chunkserver.store.StoreType;
import io.leasefs.metadata.config.BackupSettings;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.config.TrashSettings;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.config.MonitoringAddress;
import io.leasefs.protocol.config.PropertiesFile;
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
    public static final String STORE = "store";
    public static final String CHUNK_SIZE = "chunk.size";
    public static final String LEASE_TIMEOUT = "lease.timeout";
    public static final String DEAD_SERVER_TIMEOUT = "dead.server.timeout";
    public static final String PARTITION_HOLD_TIMEOUT = "partition.hold.timeout";
    public static final String TRASH_PERIOD = "trash.period";
    private static final String TRASH_MAX_FILES = "trash.max.files";
    private static final String IMAGE_THRESHOLD = "image.threshold";
    private static final String BACKUP_DIRECTORY = "backup.directory";
    private static final String BACKUP_INTERVAL = "backup.interval";
    private static final String BACKUP_DAYS = "backup.days";
    private static final String COMPACTION = "compaction";
    private static final String SCRUB_PERIOD = "scrub.period";
    private static final String SCRUB_RATE = "scrub.rate";
    private static final String COPY_RATE = "copy.rate";

    public static final List<String> METADATA_SERVER_KEYS = List.of(
            CLUSTER_ID,
            METADATA_ADDRESSES,
            ADDRESS,
            MonitoringAddress.KEY,
            ListenerConfig.LISTEN_ADDRESS_KEY,
            NodeCredentials.DIRECTORY_KEY,
            DATA_DIRECTORY,
            CHUNK_SIZE,
            LEASE_TIMEOUT,
            DEAD_SERVER_TIMEOUT,
            PARTITION_HOLD_TIMEOUT,
            TRASH_PERIOD,
            TRASH_MAX_FILES,
            IMAGE_THRESHOLD,
            BACKUP_DIRECTORY,
            BACKUP_INTERVAL,
            BACKUP_DAYS);
    public static final List<String> CHUNK_SERVER_KEYS = List.of(
            CLUSTER_ID,
            METADATA_ADDRESSES,
            ADDRESS,
            MonitoringAddress.KEY,
            ListenerConfig.LISTEN_ADDRESS_KEY,
            NodeCredentials.DIRECTORY_KEY,
            NAME,
            FAILURE_DOMAIN,
            DATA_DIRECTORIES,
            STORE,
            COMPACTION,
            SCRUB_PERIOD,
            SCRUB_RATE,
            COPY_RATE);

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
        return new ChunkServerConfig(
                file.getValue(CLUSTER_ID, NodeConfigFiles::validateIdentifier),
                name,
                file.getAddress(ADDRESS),
                file.getValue(FAILURE_DOMAIN, NodeConfigFiles::validateIdentifier, name),
                file.getAddresses(METADATA_ADDRESSES),
                dataDirectories,
                file.getValue(STORE, StoreType::parseName, StoreType.DEFAULT));
    }

    public static ChunkServerSettings readChunkServerSettings(PropertiesFile file) throws ConfigException {
        ChunkServerSettings defaults = ChunkServerSettings.DEFAULT;
        try {
            return new ChunkServerSettings(
                    file.getDuration(SCRUB_PERIOD, defaults.scrubPeriod()),
                    file.getSize(SCRUB_RATE, defaults.scrubBytesPerSecond()),
                    file.getSize(COPY_RATE, defaults.copyBytesPerSecond()),
                    defaults.writeBufferBytes(),
                    defaults.maxSegmentBytes(),
                    defaults.sliceReplicaCount(),
                    file.getValue(COMPACTION, CompactionMode::parseName, defaults.compactionMode()),
                    defaults.heapBytes());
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
                                defaults.trash().maxFileCount())));
    }

    /** Quotes or a trailing comment would otherwise become part of a stored identity. */
    private static String validateIdentifier(String text) {
        checkArgument(
                text.matches("[\\p{L}\\p{N}._:/-]{1,128}"),
                "\"%s\" must be 1 to 128 letters, digits or characters of \"._:/-\", without quotes or a comment",
                text);
        return text;
    }

    private static Path resolveDirectory(Path configFile, String text) {
        checkArgument(
                !text.startsWith("~")
                        && !text.contains(" #")
                        && CharMatcher.anyOf("\"';").matchesNoneOf(text),
                "directory \"%s\" must be a plain path, without ~, quotes, semicolons or a comment",
                text);
        return configFile.toAbsolutePath().resolveSibling(text).normalize();
    }
}
