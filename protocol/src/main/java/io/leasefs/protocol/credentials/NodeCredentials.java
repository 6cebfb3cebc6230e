package io.leasefs.protocol.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.config.Setting;
import io.leasefs.protocol.security.Certificates;
import io.leasefs.protocol.security.ClusterSecrets;
import io.leasefs.protocol.security.GrantSigner;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.transport.TransportSecurity;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The content of one node's credentials directory, as docs/design/formats/credentials.md specifies it. Immutable. */
public final class NodeCredentials {
    public static final String DIRECTORY_KEY = "credentials.directory";
    public static final Setting DIRECTORY_SETTING =
            Setting.createRequired(DIRECTORY_KEY, "the [credentials](security.md) of the node's role");
    public static final String AUTHORITY_FILE_NAME = "ca.crt";
    public static final String IDENTITY_FILE_NAME = "node.pem";
    public static final String SECRETS_FILE_NAME = "secrets.properties";

    private static final int FORMAT_VERSION = 1;
    private static final String VERSION = "format.version";
    private static final String CLUSTER_KEY = "cluster.key";
    private static final String ROOT_TOKEN_HASH = "root.token.hash";
    private static final String MONITORING_TOKEN_HASH = "monitoring.token.hash";

    private record Identity(Path file, Instant expiryTime) {}

    private final Token clusterKey;
    private final ByteString rootTokenHash;
    private final ByteString monitoringTokenHash;
    private final TransportSecurity transportSecurity;
    private final @Nullable Identity identity;

    private NodeCredentials(
            Token clusterKey,
            ByteString rootTokenHash,
            ByteString monitoringTokenHash,
            TransportSecurity transportSecurity,
            @Nullable Identity identity) {
        this.clusterKey = clusterKey;
        this.rootTokenHash = rootTokenHash;
        this.monitoringTokenHash = monitoringTokenHash;
        this.transportSecurity = transportSecurity;
        this.identity = identity;
    }

    /** Returns credentials without TLS and without files, for nodes that run inside another program. */
    public static NodeCredentials createLoopback(Token clusterKey, Token rootToken) {
        return new NodeCredentials(
                clusterKey, rootToken.computeHash(), rootToken.computeHash(), createLoopbackSecurity(clusterKey), null);
    }

    /** Loads the directory that the node's configuration file names. */
    public static NodeCredentials readFrom(PropertiesFile file, NodeRole role) throws ConfigException {
        if (!file.hasKey(DIRECTORY_KEY)) {
            throw file.createError(
                    DIRECTORY_KEY,
                    "is missing; run \"leasefs credentials create DIRECTORY\", and set it to DIRECTORY/" + role);
        }
        return file.readReferencedFile(DIRECTORY_KEY, directory -> load(directory, role));
    }

    /** Reads {@code directory}, and checks that its certificate, if it has one, is valid now for {@code role}. */
    public static NodeCredentials load(Path directory, NodeRole role) throws ConfigException {
        Path secretsFile = directory.resolve(SECRETS_FILE_NAME);
        if (Files.notExists(secretsFile)) {
            throw new ConfigException(
                    "%s does not exist; expected the %s directory that \"leasefs credentials create\" writes"
                            .formatted(secretsFile, role));
        }
        PropertiesFile secrets =
                PropertiesFile.load(secretsFile, List.of(VERSION, CLUSTER_KEY, ROOT_TOKEN_HASH, MONITORING_TOKEN_HASH));
        if (secrets.getInteger(VERSION, 0) != FORMAT_VERSION) {
            throw secrets.createError(VERSION, "must be " + FORMAT_VERSION);
        }
        ByteString rootTokenHash = secrets.getValue(ROOT_TOKEN_HASH, NodeCredentials::parseHash);
        ByteString monitoringTokenHash = secrets.getValue(MONITORING_TOKEN_HASH, NodeCredentials::parseHash);

        Path identityFile = directory.resolve(IDENTITY_FILE_NAME);
        Path authorityFile = directory.resolve(AUTHORITY_FILE_NAME);
        if (Files.notExists(identityFile) && Files.notExists(authorityFile)) {
            Token clusterKey = readClusterKey(secrets, role);
            return new NodeCredentials(
                    clusterKey, rootTokenHash, monitoringTokenHash, createLoopbackSecurity(clusterKey), null);
        }
        List<X509Certificate> authorities = Certificates.readCertificates(authorityFile);
        X509Certificate certificate =
                Certificates.readCertificates(identityFile).get(0);
        try {
            verifyCertificate(certificate, authorities, role);
            return new NodeCredentials(
                    readClusterKey(secrets, role),
                    rootTokenHash,
                    monitoringTokenHash,
                    TransportSecurity.createTlsNode(authorities, identityFile.toFile()),
                    new Identity(identityFile, certificate.getNotAfter().toInstant()));
        } catch (SSLException | IllegalArgumentException error) {
            throw new ConfigException(identityFile + ": " + error.getMessage());
        }
    }

    /** Returns the text of a node's secrets file. A gateway acts only with its callers' tokens, so it gets no key. */
    public static String formatSecrets(NodeRole role, Token clusterKey, Token rootToken, Token monitoringToken) {
        var properties = new LinkedHashMap<String, Object>();
        properties.put(VERSION, FORMAT_VERSION);
        properties.put(
                ROOT_TOKEN_HASH,
                HexFormat.of().formatHex(rootToken.computeHash().toByteArray()));
        properties.put(
                MONITORING_TOKEN_HASH,
                HexFormat.of().formatHex(monitoringToken.computeHash().toByteArray()));
        if (role != NodeRole.GATEWAY) {
            properties.put(CLUSTER_KEY, clusterKey.revealText());
        }
        return Joiner.on('\n').withKeyValueSeparator('=').join(properties) + "\n";
    }

    public TransportSecurity getTransportSecurity() {
        return transportSecurity;
    }

    /** Not available to a gateway. */
    public ClusterSecrets createClusterSecrets() {
        return new ClusterSecrets(new GrantSigner(clusterKey), rootTokenHash);
    }

    /** Returns whether {@code token} is the monitoring token or the root token. It needs no leader. */
    public boolean isMonitoringToken(Token token) {
        ByteString hash = token.computeHash();
        return hash.equals(monitoringTokenHash) || hash.equals(rootTokenHash);
    }

    public ByteString deriveGatewaySecret() {
        return ClusterSecrets.deriveGatewaySecret(rootTokenHash);
    }

    /** Returns a secret that all nodes share, gateways included. */
    public ByteString deriveHeartbeatSecret() {
        return deriveSecret(rootTokenHash, "heartbeat");
    }

    /**
     * Returns the secret with which the status page reads its data. Replacing the monitoring token invalidates it. Not
     * available to a gateway.
     */
    public String derivePageTicket() {
        return HexFormat.of()
                .formatHex(deriveSecret(clusterKey.revealBytes().concat(monitoringTokenHash), "status page")
                        .toByteArray());
    }

    private static ByteString deriveSecret(ByteString key, String purpose) {
        return ByteString.copyFrom(Hashing.hmacSha256(key.toByteArray())
                .hashUnencodedChars(purpose)
                .asBytes());
    }

    public Optional<Instant> findCertificateExpiryTime() {
        return Optional.ofNullable(identity).map(Identity::expiryTime);
    }

    /** Returns the TLS context for this node's HTTP servers, or null if it has no certificate. */
    public @Nullable SSLContext createHttpsContext() throws IOException {
        if (identity == null) {
            return null;
        }
        return ((JdkSslContext) SslContextBuilder.forServer(
                                Certificates.readPrivateKey(identity.file()),
                                Certificates.readCertificates(identity.file()))
                        .sslProvider(SslProvider.JDK)
                        .build())
                .context();
    }

    private static Token readClusterKey(PropertiesFile secrets, NodeRole role) throws ConfigException {
        return role == NodeRole.GATEWAY ? Token.NONE : secrets.getValue(CLUSTER_KEY, Token::parse);
    }

    private static void verifyCertificate(
            X509Certificate certificate, List<X509Certificate> authorities, NodeRole role) {
        Preconditions.checkArgument(
                Certificates.hasRole(certificate, role),
                "the certificate is for %s, expected %s",
                Certificates.listNames(certificate),
                role.getDnsName());
        Preconditions.checkArgument(
                authorities.stream()
                        .anyMatch(authority ->
                                authority.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())),
                "the certificate's issuer %s is not in %s",
                certificate.getIssuerX500Principal(),
                AUTHORITY_FILE_NAME);
        Instant startTime = certificate.getNotBefore().toInstant();
        Instant expiryTime = certificate.getNotAfter().toInstant();
        Instant now = Instant.now();
        Preconditions.checkArgument(
                now.isAfter(startTime) && now.isBefore(expiryTime),
                "the certificate is valid from %s to %s; check the clock, or run \"leasefs credentials renew\"",
                startTime,
                expiryTime);
    }

    /** The secret crosses loopback in plaintext, so it must not reveal the key that signs grants. */
    private static TransportSecurity createLoopbackSecurity(Token clusterKey) {
        return clusterKey.equals(Token.NONE)
                ? TransportSecurity.LOOPBACK_CLIENT
                : TransportSecurity.createLoopbackNode(ByteString.copyFrom(
                        Hashing.hmacSha256(clusterKey.revealBytes().toByteArray())
                                .hashString("node secret", UTF_8)
                                .asBytes()));
    }

    private static ByteString parseHash(String text) {
        Preconditions.checkArgument(text.matches("[0-9a-f]{64}"), "expected a SHA-256 hash of 64 hexadecimal digits");
        ByteString hash = ByteString.fromHex(text);
        Preconditions.checkArgument(!hash.equals(Token.NONE.computeHash()), "it is the hash of an empty token");
        return hash;
    }
}
