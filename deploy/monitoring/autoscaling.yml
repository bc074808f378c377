# The number of generation servers that a pool needs. See docs/monitoring.md and keda-scaledobject.yaml.
groups:
  - name: lengthwise-autoscaling
    rules:
      # Unfinished requests, including those that wait, unless they have low priority. The rule below does not depend on it.
      - record: lengthwise:slot_demand
        expr: sum by (job, model) (lengthwise_live_requests{state!="yielded"})
      # Every replica reports the figure of the whole pool, which the dashboard also shows. A replica that lacks
      # a cell's state reports none, so the minute's mean bridges a failover.
      - record: lengthwise:servers_desired
        expr: ceil(max by (job, model) (avg_over_time(lengthwise_servers_needed[1m])))
