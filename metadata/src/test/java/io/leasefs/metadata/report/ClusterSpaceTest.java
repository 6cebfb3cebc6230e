package io.leasefs.metadata.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.metadata.storage.StorageManager;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.ServerHello;
import io.leasefs.protocol.wire.ServerUsage;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterSpaceTest {
    @ParameterizedTest
    @CsvSource({"1, false", "30, true"})
    void spaceIsUnknownDuringShortDiskOutage(long outageSeconds, boolean isKnown) throws IOException {
        EventLoop loop = new InlineLoop();
        var driver = new StateDriver();
        var storage = new StorageManager(loop, loop, MetadataSettings.DEFAULT, driver.getState(), new LocationStore());
        driver.applyEdit(Edit.newBuilder()
                .setRegisterServer(ChunkServerRecord.newBuilder()
                        .setStorageId(1)
                        .setName("server")
                        .setAddress("server:1")));
        ServerHello.Builder hello = ServerHello.newBuilder()
                .setSupportedVersion(ClusterVersions.CURRENT_VERSION)
                .setName("server")
                .setEndpoint(ServerEndpoint.newBuilder().setStorageId(1).setAddress("server:1"))
                .setUsage(ServerUsage.newBuilder()
                        .setCapacityBytes(1 << 30)
                        .addFailedDisks("/mnt/empty")
                        .setDiskOfflineNanos(TimeUnit.SECONDS.toNanos(outageSeconds)));

        storage.acceptConnection(new DiscardingConnection(loop))
                .onMessage(ReportMessage.newBuilder().setHello(hello).build(), Unpooled.EMPTY_BUFFER);

        assertThat(storage.measureSpace() != null).isEqualTo(isKnown);
    }
}
