package io.leasefs.cli.cluster;

import static io.leasefs.cli.node.NodeConfigFiles.ADDRESS;
import static io.leasefs.cli.node.NodeConfigFiles.CLUSTER_ID;
import static io.leasefs.cli.node.NodeConfigFiles.DATA_DIRECTORIES;
import static io.leasefs.cli.node.NodeConfigFiles.DATA_DIRECTORY;
import static io.leasefs.cli.node.NodeConfigFiles.FAILURE_DOMAIN;
import static io.leasefs.cli.node.NodeConfigFiles.METADATA_ADDRESSES;
import static io.leasefs.cli.node.NodeConfigFiles.NAME;
import static io.leasefs.cli.node.NodeConfigFiles.STORE;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import io.leasefs.cli.cluster.LocalNode.Role;
import io.leasefs.protocol.config.PropertiesFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** The saved settings of a local cluster, and the configuration files that are generated from them. */
record ClusterDirectory(Path path, String clusterId, ClusterSettings settings) {
    private static final String SETTINGS_FILE_NAME = "cluster.properties";

    static boolean containsCluster(Path path) {
        return Files.exists(path.resolve(SETTINGS_FILE_NAME));
    }

    /** Saves {@code settings} under a new cluster id. If a concurrent call did so first, its settings are loaded. */
    static ClusterDirectory create(Path path, ClusterSettings settings) throws IOException {
        var directory = new ClusterDirectory(path.toAbsolutePath().normalize(), "local-" + UUID.randomUUID(), settings);
        Files.createDirectories(path);
        FileLocks.runWithLock(path.resolve("cluster.lock"), () -> {
            if (!containsCluster(path)) {
                directory.saveSettings();
            }
        });
        return load(path);
    }

    static ClusterDirectory load(Path path) throws IOException {
        if (!containsCluster(path)) {
            throw new IOException("%s contains no cluster. Create one with 'leasefs cluster start'.".formatted(path));
        }
        var knownKeys = new ArrayList<>(ClusterSettings.DEFAULT.toProperties().keySet());
        knownKeys.add(CLUSTER_ID);
        Path settingsFile = path.resolve(SETTINGS_FILE_NAME);
        PropertiesFile file = PropertiesFile.load(settingsFile, knownKeys);
        return new ClusterDirectory(
                path.toAbsolutePath().normalize(),
                file.getString(CLUSTER_ID),
                ClusterSettings.readFrom(settingsFile, file));
    }

    Path getClientConfigFile() {
        return path.resolve("client.properties");
    }

    /** Returns the nodes of one role. The metadata servers have the first ports. */
    List<LocalNode> createNodes(Role role) {
        int firstPort = settings.basePort()
                + switch (role) {
                    case METADATA -> 0;
                    case CHUNK -> settings.metadataServerCount();
                    case GATEWAY -> settings.metadataServerCount() + settings.chunkServerCount();
                };
        int nodeCount = switch (role) {
            case METADATA -> settings.metadataServerCount();
            case CHUNK -> settings.chunkServerCount();
            case GATEWAY -> settings.gatewayCount();
        };
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> new LocalNode(path, role, index + 1, firstPort + index))
                .toList();
    }

    /** Writes the configuration files of clients and of {@code nodes}. An existing file is kept, with any edits. */
    void writeMissingConfigFiles(List<LocalNode> nodes) throws IOException {
        FileLocks.runWithLock(path.resolve("cluster.lock"), () -> {
            writeIfMissing(getClientConfigFile(), createClientProperties());
            for (LocalNode node : nodes) {
                writeIfMissing(node.getConfigFile(), createNodeProperties(node));
            }
        });
    }

    private void saveSettings() throws IOException {
        // Checked first, so that the same directory can be retried with another base port.
        for (Role role : Role.values()) {
            for (LocalNode node : createNodes(role)) {
                node.checkPortIsFree();
            }
        }
        var properties = new LinkedHashMap<>(Map.of(CLUSTER_ID, clusterId));
        properties.putAll(settings.toProperties());
        writeIfMissing(path.resolve(SETTINGS_FILE_NAME), properties);
    }

    private Map<String, String> createClientProperties() {
        var properties = new LinkedHashMap<>(Map.of(CLUSTER_ID, clusterId));
        properties.put(
                METADATA_ADDRESSES,
                createNodes(Role.METADATA).stream().map(LocalNode::getAddress).collect(joining(",")));
        return properties;
    }

    private Map<String, String> createNodeProperties(LocalNode node) {
        Map<String, String> properties = createClientProperties();
        properties.put(ADDRESS, node.getAddress());
        // Relative, so that a stopped cluster's directory can be moved.
        Path dataDirectory = node.getConfigFile().resolveSibling("").relativize(node.getDataDirectory());
        if (node.getRole() == Role.METADATA) {
            properties.put(DATA_DIRECTORY, dataDirectory.toString());
            properties.putAll(settings.toPolicyProperties());
        } else if (node.getRole() == Role.CHUNK) {
            properties.put(NAME, node.getName());
            properties.put(STORE, settings.storeType().toString());
            properties.put(FAILURE_DOMAIN, node.getName());
            properties.put(
                    DATA_DIRECTORIES,
                    IntStream.rangeClosed(1, settings.diskCount())
                            .mapToObj(number -> dataDirectory + "/disk-" + number)
                            .collect(joining(",")));
        }
        return properties;
    }

    private static void writeIfMissing(Path file, Map<String, String> properties) throws IOException {
        if (Files.exists(file)) {
            return;
        }
        Path parentDirectory = Files.createDirectories(file.getParent());
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        String text = Joiner.on('\n').withKeyValueSeparator('=').join(properties) + "\n";
        Files.writeString(temporaryFile, text, CREATE, TRUNCATE_EXISTING, SYNC);
        Files.move(temporaryFile, file, ATOMIC_MOVE);
        try (FileChannel channel = FileChannel.open(parentDirectory)) {
            channel.force(true);
        }
    }
}
