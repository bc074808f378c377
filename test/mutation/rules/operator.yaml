- name: full-kv-caches-do-not-shrink-the-pool
  rule: The servers needed are counted in the slots that a request can get, not in the configured ones.
  package: internal/admin
  test: TestDemand
  mutations:
    - file: internal/admin/demand.go
      original: 'table.Long[index] + table.Free[index]'
      replacement: 'table.Long[index] + table.Free[index] + table.Blocked[index]'
- name: partial-view-reports-no-demand
  rule: A replica without a majority, or without the state of a cell, gives an autoscaler no figure.
  package: internal/admin
  test: TestPartialViewReportsNoDemand
  mutations:
    - file: internal/admin/demand_metric.go
      original: ' && pool.IsFullyReported()'
      replacement: ''
