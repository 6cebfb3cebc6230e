package io.leasefs.protocol.credentials;

import io.leasefs.protocol.config.Addresses;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.security.NodeRole;

/**
 * Where a metadata server or a chunk server listens, and with which credentials.
 *
 * @param listenAddress the {@code host:port} to bind, which may differ from the address at which peers reach the node
 */
public record ListenerConfig(String listenAddress, NodeCredentials credentials) {
    public static final String LISTEN_ADDRESS_KEY = "listen.address";

    /** Reads the settings of a node whose peers reach it at {@code address}. */
    public static ListenerConfig readFrom(PropertiesFile file, NodeRole role, String address) throws ConfigException {
        return new ListenerConfig(
                file.getValue(LISTEN_ADDRESS_KEY, Addresses::validateAddress, address),
                NodeCredentials.readFrom(file, role));
    }
}
