# The number of generation servers that a pool needs. See docs/monitoring.md and keda-scaledobject.yaml.
groups:
  - name: lengthwise-autoscaling
    rules:
      # Unlike GPU or slot utilization, this goes on rising once every slot is busy.
      - record: lengthwise:slot_demand
        expr: sum by (job, model) (lengthwise_live_requests)
      # 0.8 is the target utilization. The minute's mean hides the gap of a cell's failover.
      - record: lengthwise:servers_desired
        expr: |
          ceil(
            avg_over_time(lengthwise:slot_demand[1m]) / 0.8
              * sum by (job, model) (lengthwise_servers) / (sum by (job, model) (lengthwise_slots) > 0)
          )
