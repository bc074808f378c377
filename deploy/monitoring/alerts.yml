# docs/monitoring.md says how to respond to each alert.
groups:
  - name: lengthwise
    rules:
      - alert: LengthwiseMajorityLost
        expr: |
          2 * (1 + max by (job) (lengthwise_peers_connected)) <= max by (job) (lengthwise_members)
          or max by (job) (up{job=~"lengthwise.*", component!="frontend"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No replica reaches a majority, so no request is accepted.
      - alert: LengthwisePartitionDown
        expr: max by (job, partition) (lengthwise_partition_serving) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The partition has no majority, so its requests and servers are unavailable.
      - alert: LengthwiseRequestsFailing
        expr: |
          sum by (job, model) (rate(lengthwise_requests_total{outcome="failed"}[5m]))
            / sum by (job, model) (rate(lengthwise_requests_total[5m])) > 0.001
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: More than 0.1% of the accepted requests end in an error.
      - alert: LengthwiseShortRepliesWaiting
        expr: |
          sum by (job, model) (rate(lengthwise_slot_wait_seconds_bucket{length_class="short", le="0.1"}[5m]))
            / sum by (job, model) (rate(lengthwise_slot_wait_seconds_count{length_class="short"}[5m])) < 0.99
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of the short replies wait over 100 ms for a slot.
      - alert: LengthwiseRefusingRequests
        expr: |
          sum by (job, model) (rate(lengthwise_refusals_total{cause!="no_spare_slot"}[5m]))
            > 0.01 * sum by (job, model) (rate(lengthwise_requests_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of the submissions are refused with 429.
      # A replica can refuse a call before it knows the model, so this alert does not group by model.
      - alert: LengthwiseReplicaRefusing
        expr: |
          sum by (job, instance, cause) (rate(lengthwise_refusals_total{cause=~"cpu|.+_full|.+_backlog|too_many_connections|open_files"}[5m]))
            > on (job, instance) group_left 0.01 * sum by (job, instance) (rate(lengthwise_http_requests_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of the replica's calls are refused because of a limit of the gateway.
      - alert: LengthwiseReplicaSuspended
        expr: rate(lengthwise_suspended_seconds_total[5m]) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The replica's process cannot run for more than a quarter of the time.
      - alert: LengthwiseServersUnavailable
        expr: |
          sum by (job, model) (lengthwise_servers{state=~"down|ejected|trial"})
            / sum by (job, model) (lengthwise_servers{state!="draining"}) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 10% of the servers are down or ejected.
      - alert: LengthwiseReplicaUnavailable
        expr: up{job=~"lengthwise.*"} == 0 or lengthwise_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The replica is down or not ready.
      - alert: LengthwiseDiskFull
        expr: lengthwise_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The replica refuses requests because its disk is nearly full.
      - alert: LengthwiseDataDamaged
        expr: lengthwise_data_damaged + lengthwise_unrepaired_requests > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The replica has damaged data that its peers could not replace.
      - alert: LengthwiseDiskFilling
        expr: |
          predict_linear(lengthwise_disk_free_bytes[15m], 3600) < 0
          and lengthwise_disk_free_bytes < 0.4 * lengthwise_disk_size_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk will be full within an hour.
      - alert: LengthwiseLogSyncSlow
        expr: rate(lengthwise_log_sync_seconds_total[5m]) / rate(lengthwise_log_syncs_total[5m]) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A log sync takes over 20 ms on average. A first token waits for one on a majority.
      - alert: LengthwiseDiscoveryFailing
        expr: max by (job, model) (lengthwise_discovery_failing) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: servers_file or servers_dns cannot be read, so the server list is frozen.
      - alert: LengthwiseConfigurationNotApplied
        expr: lengthwise_reload_failed + lengthwise_restart_required > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The replica's files are invalid, or differ in a key that needs a restart.
