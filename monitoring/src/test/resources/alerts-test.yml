# For "promtool test rules". Each series is healthy for 90 minutes, and then unhealthy.
rule_files: [../../../../docs/examples/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'leasefs_metadata_leader', values: 1x90 0x90}
      - {series: 'up{job="leasefs"}', values: 1x90 0x90}
      - {series: 'leasefs_cluster_chunks_at_risk{replicas="1"}', values: 0x90 3x90}
      - {series: 'leasefs_cluster_chunks_at_risk{replicas="2"}', values: 0x90 3x90}
      - {series: 'leasefs_cluster_view_complete', values: 1x90 0x90}
      - {series: 'leasefs_cluster_stuck_recoveries', values: 0x90 1x90}
      - {series: 'leasefs_cluster_recordings{state="stalled"}', values: 0x90 1x90}
      - {series: 'leasefs_cluster_available_bytes', values: 50x90 10x90}
      - {series: 'leasefs_cluster_capacity_bytes', values: 100x90 100x90}
      - {series: 'leasefs_cluster_trash_evictions_total', values: 0x90 0+1x90}
      - {series: 'leasefs_chunk_flush_seconds_bucket{le="0.1"}', values: 0+10x90 900x90}
      - {series: 'leasefs_chunk_flush_seconds_bucket{le="1.0"}', values: 0+10x90 900+10x90}
      - {series: 'leasefs_chunk_flush_seconds_bucket{le="+Inf"}', values: 0+10x90 900+10x90}
      - {series: 'leasefs_gateway_requests_total{outcome="server_error"}', values: 0x90 0+1x90}
      - {series: 'leasefs_certificate_expiry_timestamp_seconds', values: 2599200x90 2599200x90}
      - {series: 'leasefs_alert{kind="cluster_full"}', values: _x90 1x90}
      - {series: 'leasefs_alert{kind="disk_failed"}', values: _x90 1x90}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 80m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 170m
        exp_samples:
          - {labels: '{alertname="LeaseFsNoLeader"}', value: 1}
          - {labels: '{alertname="LeaseFsNodeDown"}', value: 1}
          - {labels: '{alertname="LeaseFsChunksAtRisk"}', value: 1}
          - {labels: '{alertname="LeaseFsRepairSlow"}', value: 1}
          - {labels: '{alertname="LeaseFsViewIncomplete"}', value: 1}
          - {labels: '{alertname="LeaseFsRecoveryStuck"}', value: 1}
          - {labels: '{alertname="LeaseFsRecordingStalled"}', value: 1}
          - {labels: '{alertname="LeaseFsSpaceLow"}', value: 1}
          - {labels: '{alertname="LeaseFsTrashEvicted"}', value: 1}
          - {labels: '{alertname="LeaseFsFlushSlow"}', value: 1}
          - {labels: '{alertname="LeaseFsGatewayErrors"}', value: 1}
          - {labels: '{alertname="LeaseFsCertificateExpiring"}', value: 1}
          - {labels: '{alertname="LeaseFsServiceRefused"}', value: 1}
          - {labels: '{alertname="LeaseFsOperatorNeeded"}', value: 1}
