package io.leasefs.metadata.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.MetadataResponse;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The time that the leader states while its log has not committed some entries. */
class SlowCommitTest {
    private static final long TERM = 1;

    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long wallClockMillis;
    private final EventLoop loop = Reflection.newProxy(
            EventLoop.class,
            (_, method, arguments) -> method.getName().equals("execute")
                    ? (Object) tasks.add((Runnable) arguments[0])
                    : (Object) wallClockMillis);
    private final EditLog stalledLog = Reflection.newProxy(EditLog.class, (_, _, _) -> LogFormat.CURRENT_VERSION);
    private final EditBatcher batcher =
            new EditBatcher(loop, stalledLog, TERM, () -> 0, () -> LogFormat.CURRENT_VERSION, 0);

    @Test
    void statedTimeDoesNotPassEntryInFlight() {
        proposeEditAt(1000);
        proposeEditAt(2000);
        wallClockMillis = 9000;

        assertThat(batcher.getUnappliedTimeMillis()).isEqualTo(1000);
        applyEntry(0);
        assertThat(batcher.getUnappliedTimeMillis()).isEqualTo(2000);
        applyEntry(1);
        assertThat(batcher.getUnappliedTimeMillis()).isEqualTo(9000);
    }

    private void proposeEditAt(long timeMillis) {
        wallClockMillis = timeMillis;
        batcher.proposeEdit(Edit.newBuilder().setRaiseGeneration(1).build(), _ -> {});
        tasks.remove().run();
    }

    private void applyEntry(long sequenceNumber) {
        batcher.onEntryApplied(
                LogEntry.newBuilder()
                        .setTerm(TERM)
                        .setSequenceNumber(sequenceNumber)
                        .build(),
                List.of(MetadataResponse.getDefaultInstance()));
    }
}
