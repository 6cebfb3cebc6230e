package io.leasefs.cli.cluster;

import static io.leasefs.cli.node.NodeConfigFiles.JOURNAL_DIRECTORY;
import static io.leasefs.cli.node.NodeConfigFiles.JOURNAL_SIZE;

import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.config.Units;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The journals of a local cluster's chunk servers.
 *
 * @param directory has one subdirectory per server, or is null if each disk holds its own journal
 * @param sizeBytes per server, or 0 for the default
 */
public record JournalSettings(@Nullable Path directory, long sizeBytes) {
    public static final JournalSettings DEFAULT = new JournalSettings(null, 0);

    static final List<String> KEYS = List.of(JOURNAL_DIRECTORY, JOURNAL_SIZE);

    public JournalSettings {
        directory = directory == null ? null : directory.toAbsolutePath().normalize();
        ChunkServerSettings.checkJournalBytes(sizeBytes);
    }

    static JournalSettings readFrom(PropertiesFile file) throws ConfigException {
        return new JournalSettings(
                file.hasKey(JOURNAL_DIRECTORY) ? file.getValue(JOURNAL_DIRECTORY, Path::of) : null,
                file.getSize(JOURNAL_SIZE, 0));
    }

    /** Returns the settings of the server {@code nodeName}, or of the cluster if that is empty. It omits defaults, which release 0.3.0 would refuse. */
    Map<String, String> toProperties(String nodeName) {
        Map<String, String> properties = new LinkedHashMap<>();
        if (directory != null) {
            properties.put(JOURNAL_DIRECTORY, directory.resolve(nodeName).toString());
        }
        if (sizeBytes > 0) {
            properties.put(JOURNAL_SIZE, Units.formatSize(sizeBytes));
        }
        return properties;
    }
}
