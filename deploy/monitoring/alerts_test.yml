# promtool test rules alerts_test.yml. Each input is healthy for 10 minutes and then fails.
rule_files: [alerts.yml]
tests:
  - name: MajorityLost
    interval: 1m
    input_series:
      - {series: 'lengthwise_peers_connected{job="lengthwise",instance="gw1"}', values: 10x10 9x60}
      - {series: 'lengthwise_members{job="lengthwise",instance="gw1"}', values: 20x70}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseMajorityLost
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, severity: critical}
            exp_annotations: {summary: "No replica reaches a majority, so no request is accepted."}
  - name: MajorityLostBehindFrontends
    interval: 1m
    input_series:
      - {series: 'up{job="lengthwise",instance="gw1"}', values: 1x10 0x60}
      - {series: 'up{job="lengthwise",instance="fe1",component="frontend"}', values: 1x70}
    alert_rule_test:
      - alertname: LengthwiseMajorityLost
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, severity: critical}
            exp_annotations: {summary: "No replica reaches a majority, so no request is accepted."}
  - name: PartitionDown
    interval: 1m
    input_series:
      - {series: 'lengthwise_partition_serving{job="lengthwise",instance="gw1",partition="b"}', values: 1x10 0x60}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwisePartitionDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, partition: b, severity: critical}
            exp_annotations: {summary: "The partition has no majority, so its requests and servers are unavailable."}
  - name: RequestsFailing
    interval: 1m
    input_series:
      - {series: 'lengthwise_requests_total{job="lengthwise",instance="gw1",model="sim",outcome="failed"}', values: 0+0x10 10+10x60}
      - {series: 'lengthwise_requests_total{job="lengthwise",instance="gw1",model="sim",outcome="client_error"}', values: 0+1000x70}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseRequestsFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, model: sim, severity: critical}
            exp_annotations: {summary: "More than 0.1% of the accepted requests end in an error."}
  - name: ShortRepliesWaiting
    interval: 1m
    input_series:
      - {series: 'lengthwise_slot_wait_seconds_bucket{job="lengthwise",instance="gw1",model="sim",length_class="short",le="0.1"}', values: 0+995x10 10850+900x60}
      - {series: 'lengthwise_slot_wait_seconds_count{job="lengthwise",instance="gw1",model="sim",length_class="short"}', values: 0+1000x70}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseShortRepliesWaiting
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, model: sim, severity: critical}
            exp_annotations: {summary: "More than 1% of the short replies wait over 100 ms for a slot."}
  - name: RefusingRequests
    interval: 1m
    input_series:
      - {series: 'lengthwise_refusals_total{job="lengthwise",instance="gw1",model="sim"}', values: 0+5x10 150+100x60}
      - {series: 'lengthwise_refusals_total{job="lengthwise",instance="gw1",model="sim",cause="no_spare_slot"}', values: 0+1000x70}
      - {series: 'lengthwise_requests_total{job="lengthwise",instance="gw1",model="sim",outcome="completed"}', values: 0+1000x70}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseRefusingRequests
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, model: sim, severity: warning}
            exp_annotations: {summary: "More than 1% of the submissions are refused with 429."}
  - name: ReplicaRefusing without a model
    interval: 1m
    input_series:
      - series: 'lengthwise_refusals_total{job="lengthwise",instance="gw1",model="",cause="too_many_connections"}'
        values: 0+5x10 150+100x60
      - {series: 'lengthwise_http_requests_total{job="lengthwise",instance="gw1",status="200"}', values: 0+1000x70}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseReplicaRefusing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, instance: gw1, cause: too_many_connections, severity: warning}
            exp_annotations: {summary: "More than 1% of the replica's calls are refused because of a limit of the gateway."}
  - name: ReplicaSuspended
    interval: 1m
    input_series:
      - {series: 'lengthwise_suspended_seconds_total{job="lengthwise",instance="gw1"}', values: 0+3x10 81+51x60}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseReplicaSuspended
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, instance: gw1, severity: warning}
            exp_annotations: {summary: "The replica's process cannot run for more than a quarter of the time."}
  - name: ServersUnavailable
    interval: 1m
    input_series:
      - {series: 'lengthwise_servers{job="lengthwise",instance="gw1",model="sim",state="down"}', values: 1x10 3x60}
      - {series: 'lengthwise_servers{job="lengthwise",instance="gw1",model="sim",state="healthy"}', values: 17x70}
      - {series: 'lengthwise_servers{job="lengthwise",instance="gw1",model="sim",state="draining"}', values: 50x70}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseServersUnavailable
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, model: sim, severity: warning}
            exp_annotations: {summary: "More than 10% of the servers are down or ejected."}
  - name: ReplicaUnavailable
    interval: 1m
    input_series:
      - {series: 'up{job="lengthwise",instance="gw1"}', values: 1x70}
      - {series: 'lengthwise_ready{job="lengthwise",instance="gw1"}', values: 1 0 0 1x7 0x60}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseReplicaUnavailable
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, instance: gw1, severity: warning}
            exp_annotations: {summary: "The replica is down or not ready."}
  - name: DiskFull
    interval: 1m
    input_series:
      - {series: 'lengthwise_disk_full{job="lengthwise",instance="gw1"}', values: 0x10 1x60}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseDiskFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, instance: gw1, severity: critical}
            exp_annotations: {summary: "The replica refuses requests because its disk is nearly full."}
  - name: DataDamaged
    interval: 1m
    input_series:
      - {series: 'lengthwise_data_damaged{job="lengthwise",instance="gw1"}', values: 0x71}
      - {series: 'lengthwise_unrepaired_requests{job="lengthwise",instance="gw1"}', values: 0x10 1x60}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseDataDamaged
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, instance: gw1, severity: critical}
            exp_annotations: {summary: "The replica has damaged data that its peers could not replace."}
  - name: DiskFilling
    interval: 1m
    input_series:
      - {series: 'lengthwise_disk_free_bytes{job="lengthwise",instance="gw1"}', values: 300x10 295-5x59}
      - {series: 'lengthwise_disk_size_bytes{job="lengthwise",instance="gw1"}', values: 1000x70}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseDiskFilling
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, instance: gw1, severity: warning}
            exp_annotations: {summary: "The disk will be full within an hour."}
  - name: LogSyncSlow
    interval: 1m
    input_series:
      - {series: 'lengthwise_log_sync_seconds_total{job="lengthwise",instance="gw1"}', values: 0+1x10 60+50x60}
      - {series: 'lengthwise_log_syncs_total{job="lengthwise",instance="gw1"}', values: 0+1000x70}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseLogSyncSlow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, instance: gw1, severity: warning}
            exp_annotations: {summary: "A log sync takes over 20 ms on average. A first token waits for one on a majority."}
  - name: DiscoveryFailing
    interval: 1m
    input_series:
      - {series: 'lengthwise_discovery_failing{job="lengthwise",instance="gw1",model="sim"}', values: 0x10 1x60}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseDiscoveryFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, model: sim, severity: warning}
            exp_annotations: {summary: "servers_file or servers_dns cannot be read, so the server list is frozen."}
  - name: ConfigurationNotApplied
    interval: 1m
    input_series:
      - {series: 'lengthwise_reload_failed{job="lengthwise",instance="gw1"}', values: 0x10 1x60}
      - {series: 'lengthwise_restart_required{job="lengthwise",instance="gw1"}', values: 0x70}
    promql_expr_test: [{expr: ALERTS, eval_time: 10m, exp_samples: []}]
    alert_rule_test:
      - alertname: LengthwiseConfigurationNotApplied
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: lengthwise, instance: gw1, severity: warning}
            exp_annotations: {summary: "The replica's files are invalid, or differ in a key that needs a restart."}
