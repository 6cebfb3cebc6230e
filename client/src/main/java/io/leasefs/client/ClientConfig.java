package io.leasefs.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.config.Addresses;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.config.PropertiesFile;
import io.leasefs.protocol.config.Setting;
import io.leasefs.protocol.credentials.ClientCredentials;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.transport.SocketNetwork;
import io.leasefs.protocol.transport.TransportSecurity;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The settings of a client.
 *
 * @param operationTimeout how long a namespace call or a read retries before it fails
 * @param flushTimeout how long a writer waits without an acknowledgement before its stream fails
 * @param streamBufferBytes the unacknowledged bytes of one writer above which its writes wait
 * @param clientBufferBytes the same for all writers together, and separately the limit of all read-ahead
 * @param readAheadBytes the most that one sequential reader fetches ahead
 * @param failureDomain where the client runs, so that reads prefer near replicas
 */
public record ClientConfig(
        String clusterId,
        List<String> metadataAddresses,
        Duration operationTimeout,
        Duration flushTimeout,
        long streamBufferBytes,
        long clientBufferBytes,
        long readAheadBytes,
        int ioThreadCount,
        Token token,
        TransportSecurity transportSecurity,
        FailureDomain failureDomain) {

    private static final String CLUSTER_ID = "cluster.id";
    private static final String METADATA_ADDRESSES = "metadata.addresses";
    private static final String OPERATION_TIMEOUT = "operation.timeout";
    private static final String FLUSH_TIMEOUT = "flush.timeout";
    private static final String STREAM_BUFFER_SIZE = "stream.buffer.size";
    private static final String CLIENT_BUFFER_SIZE = "client.buffer.size";
    private static final String READ_AHEAD_SIZE = "read.ahead.size";
    private static final String IO_THREADS = "io.threads";
    private static final String FAILURE_DOMAIN = "failure.domain";

    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);
    private static final long DEFAULT_STREAM_BUFFER_BYTES = 32 << 20;
    private static final long DEFAULT_READ_AHEAD_BYTES = 32 << 20;

    /** The files of nodes have these too. */
    public static final List<Setting> CLUSTER_SETTINGS = List.of(
            Setting.createRequired(CLUSTER_ID, "a name that is stored on every disk and checked in every handshake"),
            Setting.createRequired(METADATA_ADDRESSES, "the `host:port` of each metadata server"));

    public static final List<Setting> CREDENTIAL_SETTINGS = List.of(
            Setting.createOptional(ClientCredentials.TOKEN, "the [token](security.md#tokens)"),
            Setting.createOptional(ClientCredentials.TOKEN_FILE, "the file that holds the token, in place of `token`"),
            new Setting(ClientCredentials.TLS_CA_FILE, "plaintext, on loopback only", "the cluster's `ca.crt`"));

    /** A gateway's file has these too. */
    public static final List<Setting> TUNING_SETTINGS = List.of(
            Setting.createDuration(
                    OPERATION_TIMEOUT, DEFAULT_TIMEOUT, "how long a namespace call, a close or a read retries"),
            Setting.createDuration(
                    FLUSH_TIMEOUT,
                    DEFAULT_TIMEOUT,
                    "how long a writer waits without an acknowledgement before its stream fails"),
            Setting.createSize(
                    STREAM_BUFFER_SIZE,
                    DEFAULT_STREAM_BUFFER_BYTES,
                    "buffer memory of one writer above which its writes wait"),
            new Setting(
                    CLIENT_BUFFER_SIZE,
                    "`512MiB`, at most a quarter of the maximum heap",
                    "buffer memory of all writers together, above which their writes wait. Read-ahead has a"
                            + " separate limit of this size"),
            Setting.createSize(
                    READ_AHEAD_SIZE,
                    DEFAULT_READ_AHEAD_BYTES,
                    "the most that one sequential reader fetches ahead. It exceeds 8 MiB only at 20 to 420 MB/s,"
                            + " the rates of a hard disk"),
            new Setting(
                    IO_THREADS,
                    "the core count, at most 8",
                    "event loops for streams, each with its own connections. Metadata calls have one more"),
            Setting.createOptional(
                    FAILURE_DOMAIN,
                    "this machine's zone or rack. Reads prefer the replicas whose `failure.domain` shares the most levels with it"));

    /** The keys of a configuration file. */
    public static final List<String> KNOWN_KEYS =
            Setting.listKeys(CLUSTER_SETTINGS, CREDENTIAL_SETTINGS, TUNING_SETTINGS);

    private static final int MAX_IO_THREAD_COUNT = 256;

    public ClientConfig {
        metadataAddresses = List.copyOf(metadataAddresses);
        metadataAddresses.forEach(Addresses::validateAddress);
        checkSetting(!clusterId.isEmpty(), CLUSTER_ID, "must not be empty");
        checkSetting(!metadataAddresses.isEmpty(), METADATA_ADDRESSES, "must not be empty");
        checkSetting(operationTimeout.toNanos() > 0, OPERATION_TIMEOUT, "must be positive");
        checkSetting(flushTimeout.toNanos() > 0, FLUSH_TIMEOUT, "must be positive");
        checkSetting(streamBufferBytes > 0, STREAM_BUFFER_SIZE, "must be positive");
        checkSetting(clientBufferBytes > 0, CLIENT_BUFFER_SIZE, "must be positive");
        checkSetting(readAheadBytes >= 0, READ_AHEAD_SIZE, "must not be negative");
        checkSetting(
                ioThreadCount >= 1 && ioThreadCount <= MAX_IO_THREAD_COUNT,
                IO_THREADS,
                "must be between 1 and " + MAX_IO_THREAD_COUNT);
    }

    /** Returns the default settings for a cluster. */
    public static ClientConfig create(String clusterId, List<String> metadataAddresses) {
        Runtime runtime = Runtime.getRuntime();
        return new ClientConfig(
                clusterId,
                metadataAddresses,
                DEFAULT_TIMEOUT,
                DEFAULT_TIMEOUT,
                DEFAULT_STREAM_BUFFER_BYTES,
                // The JVM's limit on direct memory defaults to its maximum heap size.
                Math.min(512 << 20, runtime.maxMemory() / 4),
                DEFAULT_READ_AHEAD_BYTES,
                Math.min(8, runtime.availableProcessors()),
                Token.NONE,
                TransportSecurity.LOOPBACK_CLIENT,
                FailureDomain.ROOT);
    }

    /** Reads a properties file. */
    public static ClientConfig load(Path path) throws ConfigException {
        return readFrom(PropertiesFile.load(path, KNOWN_KEYS));
    }

    /** Reads the client's settings from {@code file}, which may have others too. */
    public static ClientConfig readFrom(PropertiesFile file) throws ConfigException {
        ClientConfig defaults = create(file.getString(CLUSTER_ID), file.getAddresses(METADATA_ADDRESSES));
        try {
            return new ClientConfig(
                    defaults.clusterId,
                    defaults.metadataAddresses,
                    file.getDuration(OPERATION_TIMEOUT, defaults.operationTimeout),
                    file.getDuration(FLUSH_TIMEOUT, defaults.flushTimeout),
                    file.getSize(STREAM_BUFFER_SIZE, defaults.streamBufferBytes),
                    file.getSize(CLIENT_BUFFER_SIZE, defaults.clientBufferBytes),
                    file.getSize(READ_AHEAD_SIZE, defaults.readAheadBytes),
                    file.getInteger(IO_THREADS, defaults.ioThreadCount),
                    ClientCredentials.readToken(file),
                    ClientCredentials.readTransportSecurity(file),
                    file.getValue(FAILURE_DOMAIN, FailureDomain::parse, defaults.failureDomain));
        } catch (IllegalArgumentException error) {
            throw file.createError(error);
        }
    }

    /** Reads the file that {@code LEASEFS_CONFIG} names, else that of the default local cluster. */
    public static ClientConfig loadDefault() throws ConfigException {
        String configuredPath = System.getenv("LEASEFS_CONFIG");
        if (configuredPath != null && !configuredPath.isEmpty()) {
            return load(Path.of(configuredPath));
        }
        Path defaultPath = Path.of(System.getProperty("user.home"), ".leasefs", "cluster", "client.properties");
        if (Files.notExists(defaultPath)) {
            throw new ConfigException(
                    defaultPath
                            + " does not exist. Set LEASEFS_CONFIG to a client configuration file, or run \"leasefs cluster start\".");
        }
        return load(defaultPath);
    }

    public ClientConfig withOperationTimeout(Duration timeout) {
        return new ClientConfig(
                clusterId,
                metadataAddresses,
                timeout,
                flushTimeout,
                streamBufferBytes,
                clientBufferBytes,
                readAheadBytes,
                ioThreadCount,
                token,
                transportSecurity,
                failureDomain);
    }

    public ClientConfig withFlushTimeout(Duration timeout) {
        return new ClientConfig(
                clusterId,
                metadataAddresses,
                operationTimeout,
                timeout,
                streamBufferBytes,
                clientBufferBytes,
                readAheadBytes,
                ioThreadCount,
                token,
                transportSecurity,
                failureDomain);
    }

    public ClientConfig withStreamBufferBytes(long byteCount) {
        return new ClientConfig(
                clusterId,
                metadataAddresses,
                operationTimeout,
                flushTimeout,
                byteCount,
                clientBufferBytes,
                readAheadBytes,
                ioThreadCount,
                token,
                transportSecurity,
                failureDomain);
    }

    public ClientConfig withClientBufferBytes(long byteCount) {
        return new ClientConfig(
                clusterId,
                metadataAddresses,
                operationTimeout,
                flushTimeout,
                streamBufferBytes,
                byteCount,
                readAheadBytes,
                ioThreadCount,
                token,
                transportSecurity,
                failureDomain);
    }

    public ClientConfig withReadAheadBytes(long byteCount) {
        return new ClientConfig(
                clusterId,
                metadataAddresses,
                operationTimeout,
                flushTimeout,
                streamBufferBytes,
                clientBufferBytes,
                byteCount,
                ioThreadCount,
                token,
                transportSecurity,
                failureDomain);
    }

    public ClientConfig withToken(Token newToken) {
        return new ClientConfig(
                clusterId,
                metadataAddresses,
                operationTimeout,
                flushTimeout,
                streamBufferBytes,
                clientBufferBytes,
                readAheadBytes,
                ioThreadCount,
                newToken,
                transportSecurity,
                failureDomain);
    }

    public ClientConfig withTransportSecurity(TransportSecurity security) {
        return new ClientConfig(
                clusterId,
                metadataAddresses,
                operationTimeout,
                flushTimeout,
                streamBufferBytes,
                clientBufferBytes,
                readAheadBytes,
                ioThreadCount,
                token,
                security,
                failureDomain);
    }

    public ClientConfig withFailureDomain(FailureDomain domain) {
        return new ClientConfig(
                clusterId,
                metadataAddresses,
                operationTimeout,
                flushTimeout,
                streamBufferBytes,
                clientBufferBytes,
                readAheadBytes,
                ioThreadCount,
                token,
                transportSecurity,
                domain);
    }

    /** Returns the sockets for an {@link AsyncClient}, which the caller must close. */
    public SocketNetwork createNetwork() {
        return new SocketNetwork(clusterId, transportSecurity);
    }

    private static void checkSetting(boolean isValid, String key, String requirement) {
        checkArgument(isValid, "setting \"%s\" %s", key, requirement);
    }
}
