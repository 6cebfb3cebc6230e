package io.leasefs.cli.admin;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import io.leasefs.cli.common.Deadline;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.RepairControl;
import io.leasefs.protocol.wire.RepairStatus;
import io.leasefs.protocol.wire.StorageStatus;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "repair",
        description = "Pause repair or change its rate, and show what it does. The settings survive a failover.")
final class RepairCommand extends ConnectedCommand {
    @Option(
            names = "--pause",
            description = "Start no further copy, except of a chunk's last replica or for the close of a file.")
    boolean shouldPause;

    @Option(names = "--resume", description = "End the pause.")
    boolean shouldResume;

    @Option(
            names = "--rate",
            paramLabel = "SIZE",
            description = "Bytes per second that each disk receives, in place of the chunk servers' copy.rate.")
    @Nullable
    Long bytesPerSecond;

    @Option(names = "--default-rate", description = "Return to each chunk server's copy.rate.")
    boolean shouldResetRate;

    @Override
    void runWithConnection(AdminConnection connection) throws IOException, InterruptedException {
        if ((shouldPause && shouldResume) || (bytesPerSecond != null && shouldResetRate)) {
            throw createUsageError("--pause excludes --resume, and --rate excludes --default-rate");
        }
        if (bytesPerSecond != null && bytesPerSecond == 0) {
            throw createUsageError("--rate must be above 0; use --pause to stop repair");
        }
        RepairControl.Builder control = RepairControl.newBuilder();
        if (shouldPause || shouldResume) {
            control.setIsPaused(shouldPause);
        }
        if (bytesPerSecond != null || shouldResetRate) {
            control.setBytesPerSecond(bytesPerSecond == null ? 0 : bytesPerSecond);
        }
        if (control.hasIsPaused() || control.hasBytesPerSecond()) {
            connection.retryCommand(
                    AdminRequest.newBuilder().setControlRepair(control), new Deadline(MetadataProbe.ELECTION_TIMEOUT));
        }
        stdout.printFields(getFields(connection.waitForLeader().getStorage()));
    }

    /** Omits the rate unless it is set, and the forecast unless the leader has one. */
    static ImmutableMap<String, Object> getFields(StorageStatus storage) {
        RepairStatus repair = storage.getRepair();
        ImmutableMap.Builder<String, Object> fields = ImmutableMap.<String, Object>builder()
                .put("under_replicated_chunk_count", storage.getUnderReplicatedChunkCount())
                .put("repair_waits_for", Ascii.toLowerCase(repair.getWait().name()))
                .put("repair_paused", repair.getControl().getIsPaused());
        if (repair.getControl().getBytesPerSecond() != 0) {
            fields.put("repair_bytes_per_second", repair.getControl().getBytesPerSecond());
        }
        fields.put("running_copy_count", repair.getRunningCopyCount()).put("headroom_bytes", repair.getHeadroomBytes());
        if (storage.hasSecondsUntilFull()) {
            fields.put("seconds_until_full", storage.getSecondsUntilFull());
        }
        return fields.buildOrThrow();
    }
}
