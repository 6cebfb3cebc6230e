# Example Prometheus alert rules for one cluster whose nodes are scraped by jobs named leasefs*.
groups:
  - name: leasefs
    rules:
      - alert: LeaseFsNoLeader
        expr: absent(leasefs_metadata_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No metadata server leads. Recordings stop when their reserved chunks are full.

      - alert: LeaseFsNodeDown
        expr: up{job=~"leasefs.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The node does not answer scrapes.

      - alert: LeaseFsChunksAtRisk
        expr: leasefs_cluster_chunks_at_risk{replicas=~"0|1"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Chunks have one replica or none. Restore the dead chunk servers.

      - alert: LeaseFsRepairSlow
        expr: leasefs_cluster_chunks_at_risk{replicas="2"} > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Chunks still have two replicas. leasefs admin repair prints what repair waits for.

      - alert: LeaseFsViewIncomplete
        expr: leasefs_cluster_view_complete == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The leader lacks reports, so it deletes and repairs nothing.

      - alert: LeaseFsRecoveryStuck
        expr: leasefs_cluster_stuck_recoveries > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A file cannot be closed. The status page names the servers that it waits for.

      - alert: LeaseFsRecordingStalled
        expr: leasefs_cluster_recordings{state="stalled"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Open files have stopped flushing. The status page lists them.

      - alert: LeaseFsFeedStopped
        expr: leasefs_cluster_recordings{state=~"never_started|ended_abnormally|no_successor|source_ended"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Feeds record nothing. The status page lists them.

      - alert: LeaseFsSpaceLow
        expr: leasefs_cluster_available_bytes / leasefs_cluster_capacity_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Less than 15% of the capacity is free. Add chunk servers, or shorten retention periods.

      - alert: LeaseFsTrashEvicted
        expr: increase(leasefs_cluster_trash_evictions_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Deleted files were purged before the end of trash.period.

      - alert: LeaseFsFlushSlow
        expr: histogram_quantile(0.99, rate(leasefs_chunk_flush_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 flush time of the pipelines that this server heads exceeds 100 ms.

      - alert: LeaseFsGatewayErrors
        expr: rate(leasefs_gateway_requests_total{outcome="server_error"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The gateway answers requests with server errors.

      - alert: LeaseFsCertificateExpiring
        expr: leasefs_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate expires within 30 days. Run leasefs credentials renew.

      - alert: LeaseFsServiceRefused
        expr: leasefs_alert{kind=~"too_few_chunk_servers|cluster_full|namespace_full|metadata_disk_full|metadata_loss"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster refuses new recordings. leasefs admin status prints the remedy.

      - alert: LeaseFsOperatorNeeded
        expr: leasefs_alert{kind!~"too_few_chunk_servers|chunks_under_replicated|space_low|certificate_expiring|recording_stalled|feed_.*|cluster_full|namespace_full|metadata_disk_full|metadata_loss|chunks_missing|view_incomplete|recovery_.*|server_draining|maintenance"}
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: leasefs admin status prints the cause and the remedy.
