package io.leasefs.protocol.config;

import java.util.Optional;

/** The optional setting by which every type of node serves metrics and health checks. */
public final class MonitoringAddress {
    public static final String KEY = "monitoring.address";
    public static final Setting SETTING = Setting.createOptional(
            KEY, "the `host:port` of the [metrics, health checks and status page](monitoring.md)");

    private MonitoringAddress() {}

    public static Optional<String> readFrom(PropertiesFile file) throws ConfigException {
        return file.hasKey(KEY) ? Optional.of(file.getAddress(KEY)) : Optional.empty();
    }
}
