# promtool test rules autoscaling_test.yml. Two cells have 10 servers of 16 slots. The load changes every 5 minutes.
rule_files: [autoscaling.yml]
evaluation_interval: 15s
tests:
  - name: idle, on target, saturated with a failed server, then without servers
    interval: 1m
    input_series:
      - {series: 'lengthwise_live_requests{job="lengthwise",instance="gw1",model="sim",state="running"}', values: 0x4 60x4 80x4 0x4}
      - {series: 'lengthwise_live_requests{job="lengthwise",instance="gw2",model="sim",state="running"}', values: 0x4 60x4 64x4 0x4}
      - {series: 'lengthwise_live_requests{job="lengthwise",instance="gw2",model="sim",state="paused"}', values: 0x9 100x4 0x4}
      - {series: 'lengthwise_servers{job="lengthwise",instance="gw1",model="sim",state="healthy"}', values: 10x9 9x4 0x4}
      - {series: 'lengthwise_servers{job="lengthwise",instance="gw1",model="sim",state="down"}', values: 0x9 1x4 0x4}
      - {series: 'lengthwise_slots{job="lengthwise",instance="gw1",model="sim",state="long"}', values: 160x9 144x4 0x4}
      - {series: 'lengthwise_slots{job="lengthwise",instance="gw1",model="sim",state="down"}', values: 0x9 16x4 0x4}
    promql_expr_test:
      - {expr: 'sum(lengthwise:servers_desired)', eval_time: 4m, exp_samples: [{value: 0}]}
      - {expr: 'sum(lengthwise:servers_desired)', eval_time: 9m, exp_samples: [{value: 10}]}
      - {expr: 'sum(lengthwise:servers_desired)', eval_time: 14m, exp_samples: [{value: 20}]}
      - {expr: 'sum(lengthwise:servers_desired)', eval_time: 19m, exp_samples: []}
