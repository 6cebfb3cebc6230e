package io.leasefs.protocol.transport;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.security.NodeRole;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** A certificate authority for transport tests. */
final class TestAuthority {
    static final TestAuthority CLUSTER = new TestAuthority();

    /** Has the same name as {@link #CLUSTER}, and another key. */
    static final TestAuthority OTHER = new TestAuthority();

    private final X509Bundle authority = assertDoesNotThrow(() -> new CertificateBuilder()
            .subject("CN=test")
            .setIsCertificateAuthority(true)
            .buildSelfSigned());

    static NodeRole getServerRole(Protocol.Plane plane) {
        return plane == Protocol.Plane.DATA ? NodeRole.CHUNK_SERVER : NodeRole.METADATA_SERVER;
    }

    TransportSecurity createClient() throws IOException {
        return TransportSecurity.createTlsClient(List.of(authority.getCertificate()));
    }

    /** Returns a node that has a certificate of this authority, and trusts {@link #CLUSTER}. */
    TransportSecurity createNode(NodeRole role) throws IOException {
        return createNode(role, Instant.now().plus(Duration.ofDays(1)));
    }

    TransportSecurity createNode(NodeRole role, Instant expiryTime) throws IOException {
        X509Bundle identity = assertDoesNotThrow(() -> new CertificateBuilder()
                .subject("CN=" + role)
                .addSanDnsName(role.getDnsName())
                .notBefore(expiryTime.minus(Duration.ofDays(2)))
                .notAfter(expiryTime)
                .buildIssuedBy(authority));
        Path file = Files.writeString(
                Files.createTempFile("node", ".pem"), identity.getCertificatePEM() + identity.getPrivateKeyPEM());
        try {
            return TransportSecurity.createTlsNode(List.of(CLUSTER.authority.getCertificate()), file.toFile());
        } finally {
            Files.delete(file);
        }
    }
}
