package io.leasefs.metadata.alert;

import static io.leasefs.metadata.alert.AlertKind.Severity.CRITICAL;
import static io.leasefs.metadata.alert.AlertKind.Severity.WARNING;

import com.google.common.base.Ascii;
import io.leasefs.protocol.wire.Alert;
import java.util.Arrays;

/** Every alert, with the Markdown from which {@code docs/reference/alerts.md} is generated. */
public enum AlertKind {
    MAJORITY_LOST(
            CRITICAL,
            "too few metadata servers answer for a leader. It is not in the metrics",
            "start the named servers, or repair the network"),
    NO_LEADER(
            CRITICAL,
            "a majority answers, and none leads. It is not in the metrics",
            "wait a second, then follow the other alerts"),
    METADATA_SERVER_UNREACHABLE(
            WARNING,
            "a leader serves without the named servers. It is not in the metrics",
            "start them. A restart of another is unsafe until then, or until the `admin set-members` command in the alert has removed them"),
    TOO_FEW_CHUNK_SERVERS(
            CRITICAL,
            "fewer than three chunk servers are in service and outside a maintenance, so no flush is acknowledged",
            "start the named servers, or add some"),
    CHUNK_SERVER_DOWN(WARNING, "chunk servers are silent or dead", "start them, or **`admin remove-server NAME`**"),
    CHUNK_SERVER_FLAPPING(
            WARNING,
            "chunk servers have restarted or disconnected three times, and have not been connected for `dead.server.timeout` since. They get new chunks only for lack of others",
            "check their logs, power and network, or `admin decommission NAME`"),
    CHUNK_SERVER_SLOW(
            WARNING,
            "all disks of the named servers have been slow for half of `dead.server.timeout`. They get new chunks only for lack of others",
            "check the disks and their load, or `admin decommission NAME`"),
    REPAIR_WAITS_FOR_SPACE(
            WARNING,
            "a further copy would take the [headroom](../guides/operations.md#a-full-cluster) of the live feeds",
            "restore or add servers, or delete files"),
    LAST_REPLICAS_WAIT_FOR_SPACE(
            CRITICAL,
            "chunks with one replica are not copied, because that would leave the live feeds less than half of their [headroom](../guides/operations.md#a-full-cluster)",
            "restore or add servers, or delete files"),
    REPAIR_PAUSED(WARNING, "an operator has paused repair", "`admin repair --resume`"),
    DOMAIN_LOSS_EXCEEDS_SPACE(
            WARNING,
            "the replicas of a named failure domain, at any level, would not fit on the other servers",
            "add servers, or shorten retention"),
    CHUNKS_UNDER_REPLICATED(
            WARNING,
            "chunks, sealed or open, have one or two replicas, or three in one zone while there are several. Critical with one replica",
            "none while the count falls"),
    SPACE_LOW(WARNING, "less than 15% of the space that replicas can use is free", "add servers, or shorten retention"),
    GATEWAY_DOWN(
            WARNING,
            "a gateway has been silent for 10 s. Critical if all are",
            "start it, or `admin forget-gateway NAME`"),
    NO_GATEWAY(CRITICAL, "all gateways have stopped", "start one, or `admin forget-gateway NAME`"),
    CERTIFICATE_EXPIRING(
            WARNING,
            "a node's certificate expires within 30 days. Critical within 7",
            "`credentials renew`, and restart the nodes in turn"),
    RECORDING_STALLED(WARNING, "open files have not been flushed for 10 s", "check their sources and writers"),
    FEED_NEVER_STARTED(
            WARNING,
            "a [feed](monitoring.md#feeds) has received no data",
            "check the camera and its recorder, `record --take-over`, or `admin dismiss-feeds PATH`"),
    FEED_ENDED_ABNORMALLY(
            WARNING, "a feed's writer or source has failed, and no file follows", "as for `feed_never_started`"),
    FEED_WITHOUT_SUCCESSOR(WARNING, "a feed that rolls over has no next file", "as for `feed_never_started`"),
    FEED_SOURCE_ENDED(WARNING, "a feed's live input has ended, and no file follows", "as for `feed_never_started`"),
    INGEST_CAMERA_FAILED(
            WARNING,
            "[cameras](../guides/cameras.md#states) deliver nothing usable",
            "`feed show DIRECTORY` has the error and the server"),
    INGEST_RECORDER_FAILED(WARNING, "the recorders of cameras have failed", "as for `ingest_camera_failed`"),
    INGEST_CLUSTER_SLOW(WARNING, "cameras wait for the cluster", "as for `ingest_camera_failed`"),
    INGEST_UNASSIGNED(
            WARNING, "no live ingest server has room for the named cameras", "start one, or raise `max.feeds`"),
    INGEST_SERVER_FAILED(
            WARNING,
            "ingest servers without feeds have fallen silent, or their spool disks have failed, in the last 10 min, or a server cannot upload an earlier spool",
            "check their logs, disks and links, and restart them"),
    INGEST_NO_STANDBY(
            WARNING,
            "cameras with `--receivers 2` lack a working second receiver in another failure domain",
            "start an ingest server there, or let the camera accept two connections"),
    FEED_UNPLAYABLE(
            WARNING, "a recorder stores files that will not play", "change the encoder's options as the message says"),
    FEED_UNPARSED_INPUT(
            WARNING,
            "a recorder has stored input that does not parse",
            "check the source and the `.unparsed` files, then `admin dismiss-feeds PATH`"),
    VOTE_GATE_CLOSED(
            WARNING,
            "a metadata server has started, and too few others with data have answered it",
            "start the named servers, or **`admin override-vote-gate ADDRESS`** with the root token. The alert says which edits an override risks"),
    VOTE_GATE_AWAITS_LOG(
            WARNING,
            "a metadata server was told of a newer log than its own, and no server that holds that log is running",
            "as for `vote_gate_closed`"),
    METADATA_LOSS(
            CRITICAL,
            "a chunk server has seen a log position, a file id or a lease that the leader's log lacks, as after a start from old directories. No leader of that log serves, writes a backup, or takes commands from any token but the root token",
            "stop all metadata servers and restore their newest directories, or **`admin accept-metadata-loss`**"),
    RESTORE_WAITS_FOR_SERVERS(
            CRITICAL,
            "a restored server has not heard from the named chunk servers",
            "start them. If they no longer exist, `admin accept-metadata-loss`"),
    TOKENS_SUSPENDED(
            CRITICAL,
            "after a loss of metadata, only the root token is accepted",
            "repeat the lost revocations, then `admin token resume`"),
    FEEDS_LOST(
            CRITICAL,
            "a loss of metadata has removed the named feeds, so their cameras are not recorded",
            "`feed add` or `feed import` them again, or give them up with `feed rm`"),
    EXPIRY_SUSPENDED(
            WARNING,
            "after a loss of metadata, retention and the trash delete nothing",
            "repeat the lost legal holds, check both, then **`admin resume-expiry`**"),
    UPGRADE_NOT_FINALIZED(
            WARNING,
            "the cluster still writes the formats of the previous release",
            "upgrade what the alert names, then [`admin finalize-upgrade`](../guides/upgrade.md)"),
    CHUNK_SERVER_OUTDATED(
            WARNING,
            "chunk servers of an earlier release have joined a finalized cluster, and get no new chunks",
            "upgrade them"),
    NOT_A_MEMBER(WARNING, "a metadata server is not in the group", "`admin set-members`, or stop it"),
    MEMBERS_DIFFER(
            WARNING,
            "a metadata server started with other `metadata.addresses` than the group's members",
            "`admin set-members`, or correct the files and restart it"),
    METADATA_MAJORITY_IN_ONE_ZONE(
            WARNING,
            "the `failure.domain` of half or more of the metadata servers is in one [zone](../design/placement.md#zones)",
            "spread them over three zones with `admin set-members`"),
    MAINTENANCE(
            WARNING,
            "a failure domain is in [maintenance](../guides/operations.md#service-a-failure-domain)",
            "`admin maintenance end` when its servers run again"),
    REBALANCING(WARNING, "replicas are being moved", "none, or `admin rebalance --stop`"),
    SALVAGE_PENDING(
            WARNING,
            "after a restore, the bytes that were written since the backup are not all in files yet. The cause says what the salvage waits for",
            "`admin salvage`; see [If the salvage waits](../guides/backup-and-restore.md#if-the-salvage-waits)"),
    UNKNOWN_REPLICAS(
            WARNING,
            "chunk servers hold replicas that the metadata does not know, as after a restore. They are kept",
            "after the salvage, **`admin delete-unknown-replicas`** frees their space"),
    VIEW_INCOMPLETE(
            WARNING,
            "a new leader lacks the named servers' reports, so nothing is deleted or copied",
            "start them, wait for `dead.server.timeout` unless they are in maintenance, or `admin declare-dead`"),
    PARTITION_SUSPECTED(
            WARNING,
            "at least three chunk servers and 20% of all are silent, so repair waits for `partition.hold.timeout`",
            "repair the network, or `admin declare-dead`"),
    RECOVERY_WAITS_FOR_SERVERS(
            CRITICAL,
            "the named servers may hold the longest replica of a file in recovery",
            "start them, and bring their offline disks back. If a server is destroyed, **`admin remove-server NAME`**. If one disk is, [replace it](../guides/operations.md#replace-a-disk), or restart its server without that directory"),
    RECOVERY_WAITS_FOR_COPY(
            CRITICAL,
            "too few servers are known to hold the file's last bytes, and their copy needs a complete view and a server with space",
            "start the silent servers or `admin declare-dead`; else **`admin accept-data-loss PATH`**"),
    RECOVERY_DATA_MISSING(
            CRITICAL,
            "the replicas lack flushed bytes of the file, or all that remain are damaged at its end",
            "restore a disk, or **`admin accept-data-loss PATH`**"),
    CHUNKS_MISSING(
            CRITICAL,
            "chunks have no current replica. The bytes that stale or damaged replicas hold stay readable",
            "start a dead server. `fsck` lists the files, and **`rm --permanent`** deletes one; for a file in the trash, **`trash empty PATH`**"),
    FAILURE_DOMAIN_MISMATCH(
            WARNING,
            "the `failure.domain` of chunk servers is missing or does not fit the others' levels, so they count for no [zone](../design/placement.md#zones)",
            "correct it, and restart them. Give a site of one server a second one"),
    DUPLICATE_SERVER_NAME(
            WARNING, "two connected chunk servers have one `name`; only the registered one is used", "rename one"),
    SERVER_DRAINING(
            WARNING,
            "a decommissioned chunk server still holds replicas, or has an offline disk",
            "keep it running, or `admin recommission NAME`"),
    SERVER_DRAINED(
            WARNING, "a decommissioned chunk server holds no replica", "stop it, then `admin remove-server NAME`"),
    DISK_FAILED(
            WARNING,
            "a chunk server's disk is out of service",
            "mount it, or [replace it](../guides/operations.md#replace-a-disk). `admin declare-dead` has its replicas copied now"),
    CHUNK_SERVER_CUT_OFF(
            WARNING,
            "a chunk server reaches the leader, but its connections with the named chunk servers have failed for 10 s. It gets new chunks only for lack of other servers",
            "check its firewall rules, routes and name service"),
    DISK_HUNG(
            WARNING,
            "no write has completed on a chunk server's disk for 1.5 s. `wait-until-safe` waits",
            "check the kernel's log"),
    JOURNAL_FAILED(
            WARNING,
            "a disk cannot use its configured [journal](../design/chunk-servers.md#the-journal), so its flushes wait for the disk",
            "mount the device of `journal.directory` or free space on it, or replace it and start with `--format`"),
    JOURNAL_FULL(WARNING, "a journal is over 7/8 full, so writers avoid its disk", "check the disk, or add disks"),
    SERVER_OVERLOADED(
            WARNING,
            "the newest feeds on the named servers [fall behind](../design/feed-shares.md#overload), so new chunks avoid them",
            "check their disks"),
    CLUSTER_OVERLOADED(
            CRITICAL,
            "the same on most servers, so new writers other than named feeds are refused",
            "stop the newest feeds, add disks, put the journals on SSDs, or raise `journal.size` if the alert says so"),
    MIGRATION_RUNNING(
            WARNING,
            "the named servers are [converting disks](../guides/upgrade.md#the-migration-of-log-disks) of an earlier release",
            "none while the figures fall. Otherwise free space on that server, or end the recoveries that wait"),
    NAMESPACE_FULL(
            CRITICAL,
            "the namespace has reached its [share of the leader's heap](../guides/sizing.md#size-a-metadata-server), so each token can create only a few more files",
            "**`rm --permanent`** or **`trash empty`**, or give every metadata server a larger heap"),
    QUOTA_REACHED(
            WARNING,
            "a directory has reached its [quota](../guides/quotas.md), so only recordings can write there",
            "delete files there, or raise the limit with **`quota set`**"),
    RETENTION_DELAYED(
            WARNING,
            "the named directory's expired files are kept, because it has used its share of the [trash](../guides/retention-and-trash.md)",
            "check the periods; then **`trash empty`**, or raise `trash.max.files` or the heap"),
    TRASH_HEAP_FULL(
            WARNING,
            "deleted files were [purged early](../guides/retention-and-trash.md) in the last hour, because the trash has used its share of the leader's heap",
            "give every metadata server a larger heap, or shorten `trash.period`"),
    CLUSTER_FULL(
            CRITICAL,
            "fewer than three chunk servers in service have space for a chunk on one disk",
            "`rm`, or add servers"),
    BACKUP_OVERDUE(
            WARNING,
            "the leader cannot write a [scheduled backup](../guides/backup-and-restore.md#scheduled-backups), has none from the last two intervals, or lacks the `backup.directory` that another member has",
            "correct the named error"),
    METADATA_DISK_FULL(CRITICAL, "a metadata server's disk is nearly full", "free space on it"),
    METADATA_SERVER_BEHIND(
            WARNING,
            "a member has not caught up with the leader for 30 s",
            "wait if it is loading a large image; otherwise read its log and the leader's, and check its address"),
    IMAGE_FAILED(WARNING, "a metadata server cannot write an image, so its log grows", "check its disk"),
    IMAGE_BACKLOG(WARNING, "images lag behind the log, so edits are throttled", "check its disk");

    public enum Severity {
        WARNING,
        /** Data is unavailable, or recordings are refused. */
        CRITICAL
    }

    private final Severity severity;
    private final String cause;
    private final String remedy;

    AlertKind(Severity severity, String cause, String remedy) {
        this.severity = severity;
        this.cause = cause;
        this.remedy = remedy;
    }

    /** Returns false for an unknown kind, which a server of another release can send. */
    public static boolean isCritical(Alert alert) {
        return Arrays.stream(values()).anyMatch(kind -> kind.matchesAlert(alert) && kind.severity == CRITICAL);
    }

    /** Returns the name in {@link Alert#getKind}, in the status and in the metrics. */
    public String getName() {
        return Ascii.toLowerCase(name());
    }

    public boolean matchesAlert(Alert alert) {
        return alert.getKind().equals(getName());
    }

    /** Returns the least severity. A few alerts become critical under a condition that their cause states. */
    public Severity getSeverity() {
        return severity;
    }

    public String getCause() {
        return cause;
    }

    public String getRemedy() {
        return remedy;
    }
}
