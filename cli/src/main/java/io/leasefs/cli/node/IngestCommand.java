package io.leasefs.cli.node;

import static io.leasefs.cli.node.NodeConfigFiles.FAILURE_DOMAIN;
import static io.leasefs.cli.node.NodeConfigFiles.NAME;

import io.leasefs.client.ClientConfig;
import io.leasefs.ingest.ffmpeg.Ffmpeg;
import io.leasefs.ingest.node.IngestConfig;
import io.leasefs.ingest.node.IngestNode;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
        name = "ingest",
        description = {
            "Run the ingest server that --config describes, in the foreground.",
            "It records the cameras of 'leasefs feed'. After SIGTERM it hands them to other ingest servers, and then exits."
        })
public final class IngestCommand extends NodeCommand {
    public static final String SPOOL_DIRECTORY = "spool.directory";

    private static final String SPOOL_SIZE = "spool.size";
    private static final String MAX_FEEDS = "max.feeds";
    private static final String FFMPEG = "ffmpeg";

    public static final List<Setting> SETTINGS = List.of(
            Setting.createRequired(NAME, "unique among the ingest servers"),
            new Setting(FAILURE_DOMAIN, "the name", "the two receivers of a feed are as far apart as possible"),
            Setting.createRequired(SPOOL_DIRECTORY, "holds the input that the cluster has not acknowledged"),
            Setting.createSize(SPOOL_SIZE, IngestConfig.DEFAULT_SPOOL_BYTES, "the most that one feed's spool holds"),
            Setting.createValue(
                    MAX_FEEDS,
                    IngestConfig.DEFAULT_MAX_FEED_COUNT,
                    "the most cameras that this server receives, up to 2,000. Servers share the load in proportion to it"),
            Setting.createValue(FFMPEG, Ffmpeg.DEFAULT_EXECUTABLE, "the executable, of release 5.0 or later"));

    public static final List<String> KNOWN_KEYS = Setting.listKeys(
            ClientConfig.CLUSTER_SETTINGS, ClientConfig.CREDENTIAL_SETTINGS, ClientConfig.TUNING_SETTINGS, SETTINGS);

    private volatile Runnable drainAction = () -> {};

    @Override
    void drainNode() {
        drainAction.run();
    }

    @Override
    AutoCloseable startNode(Path configFile) throws IOException {
        IngestConfig config = readConfig(PropertiesFile.load(configFile, KNOWN_KEYS));
        installShutdownHook();
        IngestNode node = IngestNode.startNode(config);
        drainAction = node::drainNode;
        return node;
    }

    private static IngestConfig readConfig(PropertiesFile file) throws ConfigException {
        String name = file.getValue(NAME, NodeConfigFiles::validateIdentifier);
        try {
            return new IngestConfig(
                    ClientConfig.readFrom(file),
                    name,
                    file.getValue(FAILURE_DOMAIN, NodeConfigFiles::validateIdentifier, name),
                    file.getValue(SPOOL_DIRECTORY, text -> NodeConfigFiles.resolveDirectory(file.getPath(), text)),
                    file.getSize(SPOOL_SIZE, IngestConfig.DEFAULT_SPOOL_BYTES),
                    file.getInteger(MAX_FEEDS, IngestConfig.DEFAULT_MAX_FEED_COUNT),
                    file.getValue(FFMPEG, text -> text, Ffmpeg.DEFAULT_EXECUTABLE));
        } catch (IllegalArgumentException error) {
            throw file.createError(error);
        }
    }
}
