package io.leasefs.protocol.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The optional setting by which every type of node serves metrics and health checks. */
public final class MonitoringAddress {
    public static final String KEY = "monitoring.address";

    private MonitoringAddress() {}

    public static Optional<String> loadAddress(Path configFile, List<String> knownKeys) throws ConfigException {
        PropertiesFile file = PropertiesFile.load(configFile, knownKeys);
        return file.hasKey(KEY) ? Optional.of(file.getAddress(KEY)) : Optional.empty();
    }
}
