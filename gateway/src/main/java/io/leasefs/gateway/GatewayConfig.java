package io.leasefs.gateway;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import io.leasefs.client.ClientConfig;
import io.leasefs.http.HttpLimits;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.config.MonitoringAddress;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.config.Setting;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.security.NodeRole;
import java.time.Duration;
import java.util.List;

/**
 * The settings of a gateway, which include those of a client.
 *
 * @param maxDownloadCount the share of the concurrent requests that downloads may take
 * @param drainTimeout how long a gateway that stops waits for its uploads to end
 * @param s3ServesPrefixes whether an S3 object whose end is unknown ends at its proven length, instead of waiting. It is
 *     off by default, because S3 cannot tell a client that a size is a lower bound. Turn it on to rescue footage while a
 *     recovery waits. See journal/s3-api.md.
 */
public record GatewayConfig(
        ClientConfig client,
        NodeCredentials credentials,
        String address,
        Duration flushInterval,
        HttpLimits limits,
        int maxDownloadCount,
        Duration drainTimeout,
        CorsPolicy corsPolicy,
        boolean s3ServesPrefixes) {
    private static final String ADDRESS = "address";
    private static final String FLUSH_INTERVAL = "flush.interval";
    private static final String IDLE_TIMEOUT = "idle.timeout";
    private static final String MAX_REQUESTS = "max.requests";
    private static final String MAX_DOWNLOADS = "max.downloads";
    private static final String SEND_BUFFER_SIZE = "send.buffer.size";
    private static final String DRAIN_TIMEOUT = "drain.timeout";
    private static final String CORS_ALLOWED_ORIGINS = "cors.allowed.origins";
    private static final String S3_READ_PREFIX = "s3.read.prefix";

    /** Covers a segment of 60 s that starts during the readiness notice, and ends at a key frame up to 10 s late. */
    public static final Duration DEFAULT_DRAIN_TIMEOUT = Duration.ofSeconds(75);

    private static final Duration DEFAULT_FLUSH_INTERVAL = Duration.ofSeconds(1);
    private static final Duration DEFAULT_IDLE_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration MIN_DURATION = Duration.ofMillis(10);
    private static final int DEFAULT_MAX_REQUEST_COUNT = 5000;
    private static final int MAX_REQUEST_COUNT_LIMIT = 1_000_000;
    private static final long DEFAULT_SEND_BUFFER_BYTES = 192 << 10;
    private static final long MAX_SEND_BUFFER_BYTES = 1 << 30;

    public static final List<Setting> SETTINGS = List.of(
            Setting.createRequired(
                    ADDRESS, "where it listens. Beyond loopback, its credentials must have a certificate"),
            Setting.createOptional(
                    CORS_ALLOWED_ORIGINS,
                    "the [origins](../guides/browsers.md#other-origins) whose pages may read, separated by"
                            + " commas"),
            Setting.createDuration(FLUSH_INTERVAL, DEFAULT_FLUSH_INTERVAL, "the time between the flushes of an upload"),
            Setting.createDuration(
                    IDLE_TIMEOUT,
                    DEFAULT_IDLE_TIMEOUT,
                    "how long a peer may stall, or take for a request header. A follower may wait for data"
                            + " without limit"),
            Setting.createDuration(
                    DRAIN_TIMEOUT,
                    DEFAULT_DRAIN_TIMEOUT,
                    "how long a gateway that stops waits for its uploads. Keep it 15 s above the longest"
                            + " segment. A stop can take 10 s more. A backlog of chunked uploads or an outage of the"
                            + " cluster [extends it](gateway.md#stop-a-gateway), and a service manager that kills the"
                            + " gateway meanwhile loses that input"),
            Setting.createValue(
                    MAX_REQUESTS,
                    DEFAULT_MAX_REQUEST_COUNT,
                    "concurrent requests. As many idle connections are kept, and the oldest are closed beyond"
                            + " that"),
            new Setting(
                    MAX_DOWNLOADS,
                    "half of `max.requests`",
                    "concurrent `GET` and `HEAD` requests, followers included. The rest is reserved for uploads"),
            Setting.createValue(
                    S3_READ_PREFIX,
                    false,
                    "whether an [S3 object](s3.md#operations) whose recovery waits ends at its proven length,"
                            + " instead of waiting"),
            Setting.createSize(
                    SEND_BUFFER_SIZE,
                    DEFAULT_SEND_BUFFER_BYTES,
                    "a connection's `SO_SNDBUF`, which Linux doubles and limits by `net.core.wmem_max`. A"
                            + " stalled download holds that much kernel memory, and a download sends at most that much per"
                            + " round trip. `0` lets the kernel grow the buffer to 4 MiB"));

    /** A gateway has no token of its own. */
    public static final List<String> KNOWN_KEYS = Setting.listKeys(
            ClientConfig.CLUSTER_SETTINGS,
            ClientConfig.TUNING_SETTINGS,
            List.of(NodeCredentials.DIRECTORY_SETTING, MonitoringAddress.SETTING),
            SETTINGS);

    public static GatewayConfig readFrom(PropertiesFile file) throws ConfigException {
        int maxRequestCount = file.getInteger(MAX_REQUESTS, DEFAULT_MAX_REQUEST_COUNT);
        if (maxRequestCount < 1 || maxRequestCount > MAX_REQUEST_COUNT_LIMIT) {
            throw file.createError(MAX_REQUESTS, "must be between 1 and " + MAX_REQUEST_COUNT_LIMIT);
        }
        int maxDownloadCount = file.getInteger(MAX_DOWNLOADS, Math.ceilDiv(maxRequestCount, 2));
        if (maxDownloadCount < 0 || maxDownloadCount > maxRequestCount) {
            throw file.createError(MAX_DOWNLOADS, "must be between 0 and " + MAX_REQUESTS + ", " + maxRequestCount);
        }
        long sendBufferBytes = file.getSize(SEND_BUFFER_SIZE, DEFAULT_SEND_BUFFER_BYTES);
        if (sendBufferBytes > MAX_SEND_BUFFER_BYTES) {
            throw file.createError(SEND_BUFFER_SIZE, "must be at most " + Units.formatSize(MAX_SEND_BUFFER_BYTES));
        }
        ClientConfig client = ClientConfig.readFrom(file);
        NodeCredentials credentials = NodeCredentials.readFrom(file, NodeRole.GATEWAY);
        return new GatewayConfig(
                client.withTransportSecurity(credentials.getTransportSecurity()),
                credentials,
                file.getAddress(ADDRESS),
                readDuration(file, FLUSH_INTERVAL, DEFAULT_FLUSH_INTERVAL),
                new HttpLimits(
                        readDuration(file, IDLE_TIMEOUT, DEFAULT_IDLE_TIMEOUT), maxRequestCount, (int) sendBufferBytes),
                maxDownloadCount,
                readDuration(file, DRAIN_TIMEOUT, DEFAULT_DRAIN_TIMEOUT),
                new CorsPolicy(
                        file.hasKey(CORS_ALLOWED_ORIGINS)
                                ? ImmutableSet.copyOf(file.getList(CORS_ALLOWED_ORIGINS, CorsPolicy::parseOrigin))
                                : ImmutableSet.of()),
                file.getValue(S3_READ_PREFIX, GatewayConfig::parseBoolean, false));
    }

    private static boolean parseBoolean(String text) {
        checkArgument(text.equals("true") || text.equals("false"), "expected true or false, got \"%s\"", text);
        return text.equals("true");
    }

    private static Duration readDuration(PropertiesFile file, String key, Duration defaultDuration)
            throws ConfigException {
        Duration duration = file.getDuration(key, defaultDuration);
        if (duration.compareTo(MIN_DURATION) < 0) {
            throw file.createError(key, "must be at least " + Units.formatDuration(MIN_DURATION));
        }
        return duration;
    }
}
