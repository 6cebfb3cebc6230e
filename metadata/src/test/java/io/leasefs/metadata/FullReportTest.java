package io.leasefs.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.report.LocationStore;
import io.leasefs.metadata.storage.StorageManager;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.report.SliceWriter;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.SealedSlice;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Full reports of more chunk servers than a metadata server pulls from at once. */
class FullReportTest {
    private static final int SERVER_COUNT = 2500;
    private static final SealedSlice LAST_SLICE = new SliceWriter().buildSlice(true);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final SimulatedProcess metadataProcess = network.addHost("metadata").startProcess();
    private final SimulatedProcess chunkProcess = network.addHost("chunk").startProcess();
    private final EventLoop chunkServerLoop = chunkProcess.createLoop();
    private StorageManager storage;
    private long lastStorageId;
    private int pullCount;
    private int closeCount;

    @BeforeEach
    void startMetadataServer() {
        EventLoop loop = metadataProcess.createLoop();
        loop.execute(() -> {
            storage = new StorageManager(
                    loop,
                    metadataProcess.createWorkerPool(1000),
                    MetadataSettings.DEFAULT,
                    MetadataState.createEmpty(),
                    new LocationStore());
            metadataProcess.listen(Protocols.REPORT, () -> loop, storage::acceptConnection);
        });
        scheduler.runFor(Duration.ofMillis(100));
    }

    @Test
    void boundsThePullsAndIsNotBlockedByServersThatNeverAnswerThem() {
        connectServers(SERVER_COUNT, List.of());
        scheduler.runFor(Duration.ofMillis(500));
        assertThat(pullCount).isPositive().isLessThan(SERVER_COUNT);

        connectServers(SERVER_COUNT, List.of(new SliceWriter().buildSlice(false), LAST_SLICE));
        scheduler.runFor(Duration.ofSeconds(10));

        assertThat(storage.countReportedServers()).isEqualTo(SERVER_COUNT);
        assertThat(closeCount).isZero();
    }

    @Test
    void malformedLastSliceClosesTheConnectionInsteadOfCompletingTheReport() {
        connectServers(
                1,
                List.of(LAST_SLICE.toBuilder()
                        .setReplicas(ByteString.copyFrom(new byte[] {7}))
                        .build()));
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(storage.countReportedServers()).isZero();
        assertThat(closeCount).isOne();
    }

    private void connectServers(int serverCount, List<SealedSlice> slices) {
        for (int index = 0; index < serverCount; index++) {
            chunkServerLoop.execute(() -> new ScriptedServer(slices.iterator()).sendHello());
        }
    }

    private final class ScriptedServer implements ConnectionListener<ReportCommand> {
        private final Iterator<SealedSlice> slices;
        private final Connection<ReportMessage> connection =
                chunkProcess.connect(Protocols.REPORT, metadataProcess.getHost().getAddress(), chunkServerLoop, this);

        ScriptedServer(Iterator<SealedSlice> slices) {
            this.slices = slices;
        }

        void sendHello() {
            ReportMessage.Builder message = ReportMessage.newBuilder();
            message.getHelloBuilder()
                    .setName("chunk")
                    .getEndpointBuilder()
                    .setStorageId(++lastStorageId)
                    .setAddress("chunk:7000");
            connection.send(message.build());
        }

        @Override
        public void onMessage(ReportCommand command, ByteBuf payload) {
            pullCount += command.getPullSliceCount();
            if (command.getPullSliceCount() > 0 && slices.hasNext()) {
                connection.send(
                        ReportMessage.newBuilder().setSlice(slices.next()).build());
            }
        }

        @Override
        public void onClose(Failure cause) {
            closeCount++;
        }
    }
}
