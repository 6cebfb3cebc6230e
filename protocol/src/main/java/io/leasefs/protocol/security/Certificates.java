package io.leasefs.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.config.PropertiesFile;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads X.509 certificates and their names. */
public final class Certificates {
    private static final Pattern CERTIFICATE_BLOCK =
            Pattern.compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");

    private static final Pattern KEY_BLOCK =
            Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

    private Certificates() {}

    /**
     * Returns the PKCS #8 key in a PEM file, which belongs to the file's first certificate. Netty's reader would load
     * Bouncy Castle, which takes a third of a node's start-up time.
     */
    public static PrivateKey readPrivateKey(Path file) throws ConfigException {
        Matcher block = KEY_BLOCK.matcher(PropertiesFile.readText(file));
        if (!block.find()) {
            throw new ConfigException(file + ": expected a PKCS #8 private key in PEM format");
        }
        try {
            return KeyFactory.getInstance(
                            readCertificates(file).get(0).getPublicKey().getAlgorithm())
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))));
        } catch (GeneralSecurityException | IllegalArgumentException error) {
            throw new ConfigException(file + ": invalid private key: " + error.getMessage());
        }
    }

    /** Returns the certificates of a PEM file, which must hold at least one. */
    public static List<X509Certificate> readCertificates(Path file) throws ConfigException {
        // The JDK's parser accepts neither a key beside the certificates nor text after them.
        Matcher blocks = CERTIFICATE_BLOCK.matcher(PropertiesFile.readText(file));
        var certificates = new ArrayList<X509Certificate>();
        try {
            while (blocks.find()) {
                certificates.add((X509Certificate) CertificateFactory.getInstance("X.509")
                        .generateCertificate(
                                new ByteArrayInputStream(blocks.group().getBytes(UTF_8))));
            }
        } catch (CertificateException error) {
            throw new ConfigException(file + ": invalid certificate: " + error.getMessage());
        }
        if (certificates.isEmpty()) {
            throw new ConfigException(file + ": expected a certificate in PEM format");
        }
        return certificates;
    }

    /** Returns the DNS names and IP addresses for which {@code certificate} is valid. */
    public static List<String> listNames(X509Certificate certificate) {
        try {
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names == null
                    ? List.of()
                    : names.stream().map(name -> String.valueOf(name.get(1))).toList();
        } catch (CertificateParsingException error) {
            return List.of();
        }
    }

    public static boolean hasRole(X509Certificate certificate, NodeRole role) {
        return listNames(certificate).contains(role.getDnsName());
    }
}
