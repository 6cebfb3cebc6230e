package io.leasefs.protocol.credentials;

import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.security.Certificates;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.transport.TransportSecurity;
import java.util.List;

/** The credentials in a client's configuration file. A relative path is resolved against the file's directory. */
public final class ClientCredentials {
    public static final String TOKEN = "token";
    public static final String TOKEN_FILE = "token.file";
    public static final String TLS_CA_FILE = "tls.ca.file";
    public static final List<String> KEYS = List.of(TOKEN, TOKEN_FILE, TLS_CA_FILE);

    private ClientCredentials() {}

    public static Token readToken(PropertiesFile file) throws ConfigException {
        if (!file.hasKey(TOKEN_FILE)) {
            return file.getValue(TOKEN, Token::parse, Token.NONE);
        }
        if (file.hasKey(TOKEN)) {
            throw file.createError(TOKEN_FILE, "cannot be combined with \"" + TOKEN + "\"");
        }
        return file.readReferencedFile(TOKEN_FILE, Token::readFile);
    }

    public static TransportSecurity readTransportSecurity(PropertiesFile file) throws ConfigException {
        if (!file.hasKey(TLS_CA_FILE)) {
            return TransportSecurity.LOOPBACK_CLIENT;
        }
        return file.readReferencedFile(
                TLS_CA_FILE, path -> TransportSecurity.createTlsClient(Certificates.readCertificates(path)));
    }
}
