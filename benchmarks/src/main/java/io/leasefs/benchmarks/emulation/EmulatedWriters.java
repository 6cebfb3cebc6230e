package io.leasefs.benchmarks.emulation;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.wire.DirectoryPage;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.ListDirectory;
import io.leasefs.protocol.wire.MetadataRequest;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The holders of a {@link SyntheticNamespace}'s leases. Each renews its session through its own client, and writes nothing. */
public final class EmulatedWriters implements AutoCloseable {
    private static final int THREAD_COUNT = 2;
    private static final long RENEWAL_INTERVAL_MILLIS =
            MetadataSettings.DEFAULT.leaseTimeout().toMillis() / 4;

    private final MetadataClients clients;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    /** Starts the writers of the leases from {@code startIndex} up to {@code endIndex}, exclusive. */
    public EmulatedWriters(ClientConfig config, int startIndex, int endIndex) {
        clients = new MetadataClients(config, THREAD_COUNT);
        for (int leaseIndex = startIndex; leaseIndex < endIndex; leaseIndex++) {
            scheduleRenewal(
                    clients.createClient(),
                    SyntheticNamespace.getSessionId(leaseIndex),
                    ThreadLocalRandom.current().nextLong(RENEWAL_INTERVAL_MILLIS));
        }
    }

    /** Counts the generated open files that are neither in recovery nor closed. */
    public static long countHeldLeases(ClientConfig config) throws IOException {
        try (var clients = new MetadataClients(config, 1)) {
            MetadataClient client = clients.createClient();
            ListDirectory.Builder request = ListDirectory.newBuilder().setPath(SyntheticNamespace.LIVE_PATH);
            long leaseCount = 0;
            DirectoryPage page;
            do {
                page = requireNonNull(Futures.getChecked(
                                client.callLeader(MetadataRequest.newBuilder().setList(request)), IOException.class))
                        .getListing();
                for (InodeStatus file : page.getEntriesList()) {
                    leaseCount += file.getIsOpen() && !file.getIsRecovering() ? 1 : 0;
                    request.setStartAfterName(file.getName());
                }
            } while (page.getHasMore());
            return leaseCount;
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        clients.close();
    }

    private void scheduleRenewal(MetadataClient client, long sessionId, long delayMillis) {
        timer.schedule(
                () -> client.callLeader(MetadataRequest.newBuilder().setRenewSessionId(sessionId))
                        .whenComplete((_, _) -> scheduleRenewal(client, sessionId, RENEWAL_INTERVAL_MILLIS)),
                delayMillis,
                TimeUnit.MILLISECONDS);
    }
}
