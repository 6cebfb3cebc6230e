package io.leasefs.testkit.embedded;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.leasefs.chunkserver.ChunkServerConfig;
import io.leasefs.chunkserver.ChunkServerNode;
import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.metadata.MetadataNode;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.credentials.ClientCredentials;
import io.leasefs.protocol.credentials.ListenerConfig;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.transport.PortRange;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Metadata servers and three chunk servers in the test's JVM, on real sockets and files, with 4 MiB chunks and 10 s
 * leases. A test that kills or pauses a node needs a cluster of processes instead.
 */
public final class EmbeddedCluster implements AutoCloseable {
    public final Token rootToken = Token.generateToken();
    public final Token monitoringToken = Token.generateToken();

    private static final String CLUSTER_ID = "embedded";
    private static final MetadataSettings SETTINGS = new MetadataSettings(
            4 << 20,
            Duration.ofSeconds(10),
            MetadataSettings.DEFAULT.deadServerTimeout(),
            MetadataSettings.DEFAULT.partitionHoldTimeout());

    private final Path directory = Files.createTempDirectory("leasefs-");
    private final List<PortRange> reservedPorts = new ArrayList<>();
    private final List<String> metadataAddresses = new ArrayList<>();
    private final List<MetadataNode> metadataServers = new ArrayList<>();
    private final List<ChunkServerNode> chunkServers = new ArrayList<>();
    private final boolean hasTls;
    private final MetadataSettings settings;

    public EmbeddedCluster(boolean hasTls) throws Exception {
        this(hasTls, 1);
    }

    /** Starts the servers. Clients retry until a metadata server leads and the chunk servers have registered. */
    public EmbeddedCluster(boolean hasTls, int metadataServerCount) throws Exception {
        this(hasTls, metadataServerCount, SETTINGS);
    }

    public EmbeddedCluster(boolean hasTls, int metadataServerCount, MetadataSettings settings) throws Exception {
        this.settings = settings;
        this.hasTls = hasTls;
        writeCredentials();
        for (int index = 0; index < metadataServerCount; index++) {
            metadataAddresses.add(reserveAddress());
        }
        for (int index = 0; index < metadataServerCount; index++) {
            metadataServers.add(startMetadataServer(index));
        }
        for (int number = 1; number <= Protocols.REPLICA_COUNT; number++) {
            chunkServers.add(startChunkServer("chunk-" + number));
        }
    }

    public Path getDirectory() {
        return directory;
    }

    public Path getAuthorityFile() {
        return directory.resolve(NodeCredentials.AUTHORITY_FILE_NAME);
    }

    public List<MetadataNode> getMetadataServers() {
        return metadataServers;
    }

    public List<ChunkServerNode> getChunkServers() {
        return chunkServers;
    }

    /** Starts the chunk servers again, on new addresses, after the caller has closed them. */
    public void restartChunkServers() throws IOException {
        for (int index = 0; index < chunkServers.size(); index++) {
            restartChunkServer(index);
        }
    }

    /** The server at {@code index} must be closed. */
    public void restartChunkServer(int index) throws IOException {
        chunkServers.set(index, startChunkServer("chunk-" + (index + 1)));
    }

    public NodeCredentials loadCredentials(NodeRole role) throws IOException {
        return NodeCredentials.load(directory.resolve(role.toString()), role);
    }

    /** Returns a loopback {@code host:port} that no other test uses until the cluster is closed. */
    public String reserveAddress() throws IOException {
        reservedPorts.add(PortRange.reservePorts(1));
        return reservedPorts.getLast().getBaseAddress();
    }

    /** Returns a client configuration file with the root token. */
    public Path writeClientConfigFile() throws IOException {
        return writeConfigFile(ClientCredentials.TOKEN + "=" + rootToken.revealText() + "\n"
                + (hasTls ? ClientCredentials.TLS_CA_FILE + "=" + getAuthorityFile() : ""));
    }

    /** Returns the configuration file of a gateway at {@code address}, with the further lines in {@code settings}. */
    public Path writeGatewayConfigFile(String address, String settings) throws IOException {
        return writeConfigFile(
                "address=%s\n%s=%s\n%s".formatted(address, NodeCredentials.DIRECTORY_KEY, NodeRole.GATEWAY, settings));
    }

    @Override
    public void close() throws IOException {
        chunkServers.forEach(ChunkServerNode::close);
        for (MetadataNode server : metadataServers) {
            server.close();
        }
        reservedPorts.forEach(PortRange::close);
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private Path writeConfigFile(String settings) throws IOException {
        return Files.writeString(
                Files.createTempFile(directory, "", ".properties"),
                "cluster.id=%s\nmetadata.addresses=%s\n%s"
                        .formatted(CLUSTER_ID, String.join(",", metadataAddresses), settings));
    }

    private MetadataNode startMetadataServer(int index) throws IOException {
        String address = metadataAddresses.get(index);
        var config = new MetadataNodeConfig(
                CLUSTER_ID,
                address,
                List.copyOf(metadataAddresses),
                directory.resolve("metadata-" + (index + 1)),
                settings);
        MetadataNode.formatStorage(config);
        return MetadataNode.start(config, new ListenerConfig(address, loadCredentials(NodeRole.METADATA_SERVER)));
    }

    private ChunkServerNode startChunkServer(String name) throws IOException {
        String address = reserveAddress();
        var config = new ChunkServerConfig(
                CLUSTER_ID,
                name,
                address,
                name,
                List.copyOf(metadataAddresses),
                List.of(directory.resolve(name)),
                null);
        ChunkServerNode.formatStorage(config);
        return ChunkServerNode.start(
                config,
                ChunkServerSettings.DEFAULT,
                new ListenerConfig(address, loadCredentials(NodeRole.CHUNK_SERVER)));
    }

    private void writeCredentials() throws Exception {
        Token clusterKey = Token.generateToken();
        X509Bundle authority = createCertificateBuilder("authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Files.writeString(getAuthorityFile(), authority.getCertificatePEM());
        for (NodeRole role : NodeRole.values()) {
            Path roleDirectory = Files.createDirectory(directory.resolve(role.toString()));
            Files.writeString(
                    roleDirectory.resolve(NodeCredentials.SECRETS_FILE_NAME),
                    NodeCredentials.formatSecrets(role, clusterKey, rootToken, monitoringToken));
            if (hasTls) {
                X509Bundle identity = createCertificateBuilder(role.toString())
                        .addSanDnsName(role.getDnsName())
                        .addSanIpAddress(PortRange.LOOPBACK_HOST)
                        .buildIssuedBy(authority);
                Files.copy(getAuthorityFile(), roleDirectory.resolve(NodeCredentials.AUTHORITY_FILE_NAME));
                Files.writeString(
                        roleDirectory.resolve(NodeCredentials.IDENTITY_FILE_NAME),
                        identity.getCertificatePEM() + identity.getPrivateKeyPEM());
            }
        }
    }

    /** A certificate that expires within 30 days would raise an alert. */
    private static CertificateBuilder createCertificateBuilder(String commonName) {
        return new CertificateBuilder()
                .subject("CN=" + commonName)
                .notAfter(Instant.now().plus(Duration.ofDays(365)));
    }
}
