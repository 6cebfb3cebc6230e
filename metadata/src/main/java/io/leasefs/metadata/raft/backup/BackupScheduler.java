package io.leasefs.metadata.raft.backup;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.alert.Alerts;
import io.leasefs.metadata.config.BackupSettings;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.raft.backup.BackupDirectory.StoredBackup;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.ErrorMessages;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.LogPosition;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a backup at each interval while this server leads, and raises {@code backup_overdue}. The directory is its only
 * state, so a failover continues the schedule, and a deleted backup is noticed. Confined to the metadata loop.
 */
public final class BackupScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(BackupScheduler.class);
    private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

    /** Also the delay after a failed write, which may have filled the disk. */
    private static final Duration MAX_CHECK_INTERVAL = Duration.ofMinutes(1);

    /** The time that a backup may take beyond the schedule, which matters only for a short interval. */
    private static final Duration WRITE_ALLOWANCE = Duration.ofMinutes(1);

    private final EventLoop loop;
    private final Executor fileExecutor;
    private final BackupSettings settings;
    private final BackupDirectory directory;
    private final BackupSource source;
    private long leaderStartNanos;
    private long nextCheckNanos;
    private boolean isBusy;
    private @Nullable Instant lastBackupTime;

    /** Why the source gave no image at the last attempt, or empty. */
    private String refusal = "";

    /** The directory's error at the last attempt, or empty. */
    private String fileError = "";

    /** @param fileExecutor runs one task at a time, which may block indefinitely */
    public BackupScheduler(
            EventLoop loop, Executor fileExecutor, BackupSettings settings, String clusterId, BackupSource source) {
        this.loop = loop;
        this.fileExecutor = fileExecutor;
        this.settings = settings;
        this.directory = new BackupDirectory(settings, clusterId);
        this.source = source;
    }

    public void start() {
        resetLeaderState();
        runTick();
    }

    public void describeBackups(ClusterStatus.Builder status) {
        status.getServerBuilder().setHasBackupDirectory(true);
        if (!source.isLeader()) {
            return;
        }
        if (lastBackupTime != null) {
            status.getServerBuilder().setLastBackupMillis(lastBackupTime.toEpochMilli());
        }
        // The directory of a new leader may hold only the backups of its earlier terms.
        boolean isOverdue = !hasBackupWithin(settings.interval().multipliedBy(2).plus(WRITE_ALLOWANCE))
                && loop.getNanoTime() - leaderStartNanos
                        >= settings.interval().plus(WRITE_ALLOWANCE).toNanos();
        if (isOverdue || !fileError.isEmpty()) {
            String problem = fileError.isEmpty() ? refusal : fileError;
            status.addAlerts(
                    Alerts.createAlert(
                            AlertKind.BACKUP_OVERDUE,
                            "%s %s, and backup.interval is %s. %s"
                                    .formatted(
                                            settings.directory(),
                                            lastBackupTime == null
                                                    ? "has no backup"
                                                    : "has its last backup from " + lastBackupTime,
                                            Units.formatDuration(settings.interval()),
                                            problem.isEmpty()
                                                    ? "The current attempt has not finished."
                                                    : "The last attempt failed: " + problem),
                            "Correct that error, and check that backup.directory on the leader is mounted, writable and not full."));
        }
    }

    private void runTick() {
        loop.schedule(TICK_INTERVAL.toNanos(), this::runTick);
        if (!source.isLeader()) {
            resetLeaderState();
        } else if (!isBusy && loop.getNanoTime() - nextCheckNanos >= 0) {
            isBusy = true;
            runFileTask(() -> {
                List<StoredBackup> backups = directory.listBackups();
                return () -> startBackupIfDue(backups);
            });
        }
    }

    private void resetLeaderState() {
        leaderStartNanos = loop.getNanoTime();
        nextCheckNanos = leaderStartNanos;
        refusal = "";
        fileError = "";
    }

    private void startBackupIfDue(List<StoredBackup> backups) {
        Instant now = getWallClock();
        // A backup from a clock that was ahead must not suspend the schedule.
        lastBackupTime = backups.stream()
                .map(StoredBackup::time)
                .filter(time -> !time.isAfter(now))
                .max(Comparator.naturalOrder())
                .orElse(null);
        if (hasBackupWithin(settings.interval())) {
            fileError = "";
            finishAttempt(
                    Duration.between(now, Objects.requireNonNull(lastBackupTime).plus(settings.interval())));
            return;
        }
        source.freezeBackup(this::writeBackup, failure -> {
            refusal = failure.getMessage();
            fileError = "";
            finishAttempt(Duration.ZERO);
        });
    }

    private void writeBackup(LogPosition position, FrozenImage image) {
        Instant time = getWallClock().truncatedTo(ChronoUnit.SECONDS);
        refusal = "";
        runFileTask(() -> {
            directory.addBackup(position, time, image);
            return () -> {
                lastBackupTime = time;
                fileError = "";
                finishAttempt(Duration.ZERO);
            };
        });
    }

    private void finishAttempt(Duration delay) {
        isBusy = false;
        nextCheckNanos = loop.getNanoTime() + Math.min(delay.toNanos(), MAX_CHECK_INTERVAL.toNanos());
    }

    private boolean hasBackupWithin(Duration period) {
        return lastBackupTime != null && getWallClock().isBefore(lastBackupTime.plus(period));
    }

    private Instant getWallClock() {
        return Instant.ofEpochMilli(loop.getWallClockMillis());
    }

    private interface FileTask {
        /** Returns the continuation, which runs on the loop. */
        Runnable runTask() throws IOException;
    }

    private void runFileTask(FileTask task) {
        fileExecutor.execute(() -> {
            try {
                loop.execute(task.runTask());
            } catch (IOException error) {
                String message = ErrorMessages.describeError(error);
                LOG.warn("Cannot write a backup to {}: {}", settings.directory(), message);
                loop.execute(() -> {
                    fileError = message;
                    finishAttempt(settings.interval());
                });
            }
        });
    }
}
