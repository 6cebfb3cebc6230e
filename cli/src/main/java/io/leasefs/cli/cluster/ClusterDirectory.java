package io.leasefs.cli.cluster;

import static io.leasefs.cli.node.NodeConfigFiles.ADDRESS;
import static io.leasefs.cli.node.NodeConfigFiles.CLUSTER_ID;
import static io.leasefs.cli.node.NodeConfigFiles.DATA_DIRECTORIES;
import static io.leasefs.cli.node.NodeConfigFiles.DATA_DIRECTORY;
import static io.leasefs.cli.node.NodeConfigFiles.FAILURE_DOMAIN;
import static io.leasefs.cli.node.NodeConfigFiles.METADATA_ADDRESSES;
import static io.leasefs.cli.node.NodeConfigFiles.NAME;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Joiner;
import io.leasefs.cli.cluster.LocalNode.Role;
import io.leasefs.cli.common.PrivateFiles;
import io.leasefs.cli.credentials.CredentialsDirectory;
import io.leasefs.cli.node.IngestCommand;
import io.leasefs.cli.node.NodeConfigFiles;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.config.MonitoringAddress;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.credentials.ClientCredentials;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.security.Certificates;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.transport.PortRange;
import io.leasefs.protocol.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/** The saved settings of a local cluster, and the configuration files that are generated from them. */
record ClusterDirectory(Path path, String clusterId, ClusterSettings settings) {
    private static final String SETTINGS_FILE_NAME = "cluster.properties";
    private static final String INGEST_TOKEN_NAME = "local-ingest";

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
        knownKeys.addAll(JournalSettings.KEYS);
        PropertiesFile file =
                PropertiesFile.load(path.resolve(SETTINGS_FILE_NAME), knownKeys, NodeConfigFiles.OBSOLETE_KEYS);
        return new ClusterDirectory(
                path.toAbsolutePath().normalize(), file.getString(CLUSTER_ID), ClusterSettings.readFrom(file));
    }

    CredentialsDirectory getCredentials() {
        return new CredentialsDirectory(path.resolve("credentials"));
    }

    Path getTokenFile() {
        return path.resolve("token");
    }

    /** Creates the token of the ingest servers, unless its file exists. It needs a leader. */
    void createIngestToken() throws IOException {
        FileLocks.runWithLock(path.resolve("ingest-token.lock"), () -> {
            if (Files.exists(getIngestTokenFile())) {
                return;
            }
            try (LeaseFsClient client = LeaseFsClient.connect(loadRootConfig())) {
                if (client.listTokens().stream()
                        .anyMatch(token -> token.getName().equals(INGEST_TOKEN_NAME))) {
                    client.revokeToken(INGEST_TOKEN_NAME);
                }
                Token token = client.createToken(INGEST_TOKEN_NAME, Set.of(Permission.INGEST), List.of("/"));
                PrivateFiles.writeText(getIngestTokenFile(), token.revealText() + "\n");
            }
        });
    }

    Path getIngestTokenFile() {
        return path.resolve("ingest.token");
    }

    /** Returns the root token's configuration, whatever the user has changed in the client configuration file. */
    ClientConfig loadRootConfig() throws IOException {
        return ClientConfig.create(
                        clusterId,
                        createNodes(Role.METADATA).stream()
                                .map(LocalNode::getAddress)
                                .toList())
                .withToken(Token.readFile(getCredentials().getRootTokenFile()))
                .withTransportSecurity(
                        settings.hasTls()
                                ? TransportSecurity.createTlsClient(Certificates.readCertificates(
                                        getCredentials().getAuthorityFile()))
                                : TransportSecurity.LOOPBACK_CLIENT);
    }

    Path getClientConfigFile() {
        return path.resolve("client.properties");
    }

    /** Returns the nodes of one role. The metadata servers have the first ports. */
    List<LocalNode> createNodes(Role role) {
        int firstPort = settings.basePort()
                + switch (role) {
                    case METADATA, INGEST -> 0;
                    case CHUNK -> settings.metadataServerCount();
                    case GATEWAY -> settings.metadataServerCount() + settings.chunkServerCount();
                };
        int nodeCount = switch (role) {
            case METADATA -> settings.metadataServerCount();
            case CHUNK -> settings.chunkServerCount();
            case GATEWAY -> settings.gatewayCount();
            case INGEST -> settings.ingestServerCount();
        };
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> new LocalNode(path, role, index + 1, firstPort + index))
                .toList();
    }

    /** Writes the configuration files of clients and of {@code nodes}. An existing file is kept, with any edits. */
    void writeMissingConfigFiles(List<LocalNode> nodes, boolean hasMonitoring) throws IOException {
        FileLocks.runWithLock(path.resolve("cluster.lock"), () -> {
            writeMissingClientFiles();
            for (LocalNode node : nodes) {
                writeIfMissing(node.getConfigFile(), createNodeProperties(node, hasMonitoring));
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
        createCredentials();
        var properties = new LinkedHashMap<>(Map.of(CLUSTER_ID, clusterId));
        properties.putAll(settings.toProperties());
        writeIfMissing(path.resolve(SETTINGS_FILE_NAME), properties);
    }

    /** Keeps the credentials of a creation that was interrupted before it saved the settings. */
    private void createCredentials() throws IOException {
        CredentialsDirectory credentials = getCredentials();
        if (Files.exists(credentials.getRootTokenFile())
                && Files.exists(credentials.getAuthorityFile()) == settings.hasTls()) {
            return;
        }
        if (settings.hasTls()) {
            credentials.createWithTls(
                    List.of(PortRange.LOOPBACK_HOST, LocalNode.MONITORING_HOST, "localhost"),
                    CredentialsDirectory.DEFAULT_VALIDITY);
        } else {
            credentials.createForLoopback();
        }
    }

    private void writeMissingClientFiles() throws IOException {
        String token = Token.readFile(getCredentials().getRootTokenFile()).revealText();
        if (Files.notExists(getTokenFile())) {
            PrivateFiles.writeText(getTokenFile(), token + "\n");
        }
        Map<String, String> properties = createCommonProperties();
        properties.put(ClientCredentials.TOKEN, token);
        if (settings.hasTls()) {
            properties.put(
                    ClientCredentials.TLS_CA_FILE,
                    path.relativize(getCredentials().getAuthorityFile()).toString());
        }
        writeIfMissing(getClientConfigFile(), properties);
    }

    private Map<String, String> createCommonProperties() {
        var properties = new LinkedHashMap<>(Map.of(CLUSTER_ID, clusterId));
        properties.put(
                METADATA_ADDRESSES,
                createNodes(Role.METADATA).stream().map(LocalNode::getAddress).collect(joining(",")));
        return properties;
    }

    private Map<String, String> createNodeProperties(LocalNode node, boolean hasMonitoring) {
        Map<String, String> properties = createCommonProperties();
        // Relative, so that a stopped cluster's directory can be moved.
        Path configDirectory = node.getConfigFile().resolveSibling("");
        Path dataDirectory = configDirectory.relativize(node.getDataDirectory());
        NodeRole nodeRole = node.getRole().nodeRole;
        if (nodeRole != null) {
            properties.put(ADDRESS, node.getAddress());
            if (hasMonitoring) {
                properties.put(MonitoringAddress.KEY, node.getMonitoringAddress());
            }
            properties.put(
                    NodeCredentials.DIRECTORY_KEY,
                    configDirectory
                            .relativize(getCredentials().getNodeDirectory(nodeRole))
                            .toString());
        }

        if (settings.zoneCount() > 0) {
            int zoneNumber = (node.getNumber() - 1) % settings.zoneCount() + 1;
            properties.put(FAILURE_DOMAIN, "zone-" + zoneNumber + "/" + node.getName());
        }
        if (node.getRole() == Role.METADATA) {
            properties.put(DATA_DIRECTORY, dataDirectory.toString());
            properties.putAll(settings.toPolicyProperties());
        } else if (node.getRole() == Role.INGEST) {
            properties.put(NAME, node.getName());
            properties.put(IngestCommand.SPOOL_DIRECTORY, dataDirectory.toString());
            properties.put(
                    ClientCredentials.TOKEN_FILE,
                    configDirectory.relativize(getIngestTokenFile()).toString());
            if (settings.hasTls()) {
                properties.put(
                        ClientCredentials.TLS_CA_FILE,
                        configDirectory
                                .relativize(getCredentials().getAuthorityFile())
                                .toString());
            }
        } else if (node.getRole() == Role.CHUNK) {
            properties.put(NAME, node.getName());
            properties.putIfAbsent(FAILURE_DOMAIN, node.getName());
            properties.putAll(settings.journal().toProperties(node.getName()));
            properties.put(
                    DATA_DIRECTORIES,
                    IntStream.rangeClosed(1, settings.diskCount())
                            .mapToObj(number -> dataDirectory + "/disk-" + number)
                            .collect(joining(",")));
        }
        return properties;
    }

    private static void writeIfMissing(Path file, Map<String, String> properties) throws IOException {
        if (Files.notExists(file)) {
            PrivateFiles.writeText(
                    file, Joiner.on('\n').withKeyValueSeparator('=').join(properties) + "\n");
        }
    }
}
