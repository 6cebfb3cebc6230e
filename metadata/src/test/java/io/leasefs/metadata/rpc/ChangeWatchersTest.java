package io.leasefs.metadata.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.report.DiscardingConnection;
import io.leasefs.metadata.wire.ImageHeader;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ChangeCursor;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.ListChanges;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class ChangeWatchersTest {
    @Test
    void answersUnexpectedExceptionWithFailure() {
        ImageHeader.Builder header = MetadataState.createEmpty().takeSnapshot().header().toBuilder();
        header.setLogFormatVersion(LogFormat.CURRENT_VERSION)
                .getChangeLogBuilder()
                .addBlocks(ByteString.copyFromUtf8("malformed block"));
        var scheduler = new Scheduler(1);
        EventLoop loop = new SimulatedNetwork(scheduler)
                .addHost("metadata")
                .startProcess()
                .createLoop();
        var watchers = new ChangeWatchers(loop, new MetadataState(header.build()));
        var responses = new ArrayList<MetadataResponse>();

        watchers.handleRequest(
                new DiscardingConnection(loop),
                ListChanges.newBuilder()
                        .setPath("/")
                        .setCursor(ChangeCursor.getDefaultInstance())
                        .build(),
                responses::add);
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(responses).map(response -> response.getFailure().getCode()).containsExactly(ErrorCode.IO_ERROR);
    }
}
