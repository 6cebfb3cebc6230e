package io.leasefs.protocol.config;

import java.util.Optional;

/** The optional setting by which every type of node serves metrics and health checks. */
public final class MonitoringAddress {
    public static final String KEY = "monitoring.address";

    private MonitoringAddress() {}

    public static Optional<String> readFrom(PropertiesFile file) throws ConfigException {
        return file.hasKey(KEY) ? Optional.of(file.getAddress(KEY)) : Optional.empty();
    }
}
