package io.leasefs.cli.credentials;

import com.google.common.net.InetAddresses;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.security.Certificates;
import io.leasefs.protocol.security.NodeRole;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own certificate authority. It issues certificates to node roles, and never to a client. */
final class CertificateAuthority {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(30 * 365);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

    private final PrivateKey privateKey;
    private final X509Certificate certificate;

    private CertificateAuthority(PrivateKey privateKey, X509Certificate certificate) {
        this.privateKey = privateKey;
        this.certificate = certificate;
    }

    static CertificateAuthority generateAuthority() throws IOException, GeneralSecurityException {
        KeyPair keys = generateKeys();
        var name = new X500Principal("CN=LeaseFS CA " + UUID.randomUUID());
        X509v3CertificateBuilder builder = createBuilder(name, name, keys, AUTHORITY_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        return new CertificateAuthority(keys.getPrivate(), signCertificate(builder, keys.getPrivate()));
    }

    static CertificateAuthority readAuthority(Path keyFile, Path certificateFile) throws IOException {
        try (var parser = new PEMParser(new StringReader(PropertiesFile.readText(keyFile)))) {
            if (!(parser.readObject() instanceof PrivateKeyInfo key)) {
                throw new IOException(keyFile + ": expected a PKCS #8 private key in PEM format");
            }
            return new CertificateAuthority(
                    new JcaPEMKeyConverter().getPrivateKey(key),
                    Certificates.readCertificates(certificateFile).getFirst());
        }
    }

    String encodeCertificate() throws IOException {
        return encodePem(certificate);
    }

    String encodePrivateKey() throws IOException {
        return encodePem(new JcaPKCS8Generator(privateKey, null));
    }

    /** Returns a new certificate and its private key as PEM text. HTTPS clients verify {@code hosts}. */
    String issueIdentity(NodeRole role, List<String> hosts, Duration validity)
            throws IOException, GeneralSecurityException {
        KeyPair keys = generateKeys();
        GeneralName[] names = Stream.concat(Stream.of(role.getDnsName()), hosts.stream())
                .map(name -> new GeneralName(
                        InetAddresses.isInetAddress(name) ? GeneralName.iPAddress : GeneralName.dNSName, name))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder builder = createBuilder(
                        certificate.getSubjectX500Principal(),
                        new X500Principal("CN=" + role.getDnsName()),
                        keys,
                        validity)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
        X509Certificate nodeCertificate = signCertificate(builder, privateKey);
        nodeCertificate.verify(certificate.getPublicKey());
        return encodePem(nodeCertificate) + encodePem(new JcaPKCS8Generator(keys.getPrivate(), null));
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Principal issuer, X500Principal subject, KeyPair keys, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(128, new SecureRandom()),
                        Date.from(now.minus(MAX_CLOCK_SKEW)),
                        Date.from(now.plus(validity)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
            throws GeneralSecurityException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)));
        } catch (OperatorCreationException error) {
            throw new GeneralSecurityException(error);
        }
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static String encodePem(Object object) throws IOException {
        var text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        }
        return text.toString();
    }
}
