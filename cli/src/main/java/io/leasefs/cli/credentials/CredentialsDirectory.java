package io.leasefs.cli.credentials;

import static io.leasefs.protocol.credentials.NodeCredentials.AUTHORITY_FILE_NAME;
import static io.leasefs.protocol.credentials.NodeCredentials.IDENTITY_FILE_NAME;
import static io.leasefs.protocol.credentials.NodeCredentials.SECRETS_FILE_NAME;

import com.google.common.io.MoreFiles;
import io.leasefs.cli.common.PrivateFiles;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.io.DurableFiles;
import io.leasefs.protocol.security.Certificates;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.security.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;

/** All credentials of one cluster: its certificate authority, its first tokens, and one subdirectory per node role. */
public record CredentialsDirectory(Path path) {
    public static final Duration DEFAULT_VALIDITY = Duration.ofDays(730);

    public Path getRootTokenFile() {
        return path.resolve("root.token");
    }

    public Path getMonitoringTokenFile() {
        return path.resolve("monitoring.token");
    }

    public Path getAuthorityFile() {
        return path.resolve(AUTHORITY_FILE_NAME);
    }

    public Path getAuthorityKeyFile() {
        return path.resolve("ca.key");
    }

    public Path getNodeDirectory(NodeRole role) {
        return path.resolve(role.toString());
    }

    public NodeCredentials loadNodeCredentials(NodeRole role) throws ConfigException {
        return NodeCredentials.load(getNodeDirectory(role), role);
    }

    /** Creates credentials without certificates, with which nodes use plaintext and only loopback. */
    public void createForLoopback() throws IOException {
        createAtomically(_ -> {});
    }

    /** Creates credentials whose certificates HTTPS clients accept for {@code hosts}. */
    public void createWithTls(List<String> hosts, Duration validity) throws IOException {
        createAtomically(directory -> {
            CertificateAuthority authority = CertificateAuthority.generateAuthority();
            PrivateFiles.writeText(directory.getAuthorityKeyFile(), authority.encodePrivateKey());
            PrivateFiles.writeText(directory.getAuthorityFile(), authority.encodeCertificate());
            directory.issueCertificates(hosts, validity);
        });
    }

    /** Replaces the key and certificate of every role. Nodes with old and new certificates accept each other. */
    public void issueCertificates(List<String> hosts, Duration validity) throws IOException {
        CertificateAuthority authority = CertificateAuthority.readAuthority(getAuthorityKeyFile(), getAuthorityFile());
        try {
            for (NodeRole role : NodeRole.values()) {
                Path directory = getNodeDirectory(role);
                // With a gateway's host name, a chunk server could pose as that gateway and collect tokens.
                List<String> roleHosts = role == NodeRole.CHUNK_SERVER ? List.of() : hosts;
                PrivateFiles.writeText(
                        directory.resolve(IDENTITY_FILE_NAME), authority.issueIdentity(role, roleHosts, validity));
                PrivateFiles.writeText(directory.resolve(AUTHORITY_FILE_NAME), authority.encodeCertificate());
            }
        } catch (GeneralSecurityException error) {
            throw new IOException(
                    "cannot sign with %s: %s".formatted(getAuthorityKeyFile(), error.getMessage()), error);
        }
    }

    /** Returns the hosts in the current certificates. */
    List<String> listHosts() throws IOException {
        Path identityFile = getNodeDirectory(NodeRole.GATEWAY).resolve(IDENTITY_FILE_NAME);
        return Certificates.listNames(
                        Certificates.readCertificates(identityFile).getFirst())
                .stream()
                .filter(name -> !name.endsWith(NodeRole.DNS_SUFFIX))
                .toList();
    }

    /** Fills a temporary sibling that only its owner can enter, so that the directory appears whole or not at all. */
    private void createAtomically(CertificateWriter certificateWriter) throws IOException {
        if (Files.exists(path)
                && !(Files.isDirectory(path) && MoreFiles.listFiles(path).isEmpty())) {
            throw new IOException(path + " exists and is not an empty directory; credentials are never overwritten");
        }
        Path target = path.toAbsolutePath().normalize();
        var staging = new CredentialsDirectory(
                Files.createTempDirectory(Files.createDirectories(target.getParent()), ".credentials-"));
        try {
            staging.writeSecrets();
            certificateWriter.writeCertificates(staging);
            DurableFiles.renamePath(staging.path, target);
        } catch (GeneralSecurityException error) {
            throw new IOException("cannot create a certificate authority: " + error.getMessage(), error);
        } finally {
            DurableFiles.deletePath(staging.path);
        }
    }

    private void writeSecrets() throws IOException {
        Token clusterKey = Token.generateToken();
        Token rootToken = Token.generateToken();
        Token monitoringToken = Token.generateToken();
        for (NodeRole role : NodeRole.values()) {
            PrivateFiles.writeText(
                    getNodeDirectory(role).resolve(SECRETS_FILE_NAME),
                    NodeCredentials.formatSecrets(role, clusterKey, rootToken, monitoringToken));
        }
        PrivateFiles.writeText(getRootTokenFile(), rootToken.revealText() + "\n");
        PrivateFiles.writeText(getMonitoringTokenFile(), monitoringToken.revealText() + "\n");
    }

    private interface CertificateWriter {
        void writeCertificates(CredentialsDirectory directory) throws IOException, GeneralSecurityException;
    }
}
