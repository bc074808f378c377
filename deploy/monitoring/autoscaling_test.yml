# promtool test rules autoscaling_test.yml. Both replicas report the need of the same pool.
rule_files: [autoscaling.yml]
evaluation_interval: 15s
tests:
  - name: idle, on target, one scrape without a value, overloaded, then no value at all
    interval: 15s
    input_series:
      - series: 'lengthwise_servers_needed{job="lengthwise",instance="gw1",model="sim"}'
        values: 0x7 10x7 stale 20x7 stale
      - series: 'lengthwise_servers_needed{job="lengthwise",instance="gw2",model="sim"}'
        values: 0x7 9x7 stale 20x7 stale
    promql_expr_test:
      - {expr: 'sum(lengthwise:servers_desired)', eval_time: 105s, exp_samples: [{value: 0}]}
      - {expr: 'sum(lengthwise:servers_desired)', eval_time: 225s, exp_samples: [{value: 10}]}
      - {expr: 'sum(lengthwise:servers_desired)', eval_time: 240s, exp_samples: [{value: 10}]}
      - {expr: 'sum(lengthwise:servers_desired)', eval_time: 360s, exp_samples: [{value: 20}]}
      - {expr: 'sum(lengthwise:servers_desired)', eval_time: 480s, exp_samples: []}
