rule_files: [../../examples/prometheus/alerts.yml]
tests:
  - name: a healthy cluster raises nothing, even if a coordinator restarts long after an alarm
    interval: 1m
    input_series:
      - {series: 'rbfoundry_ledger_alarms_total{instance="c1"}', values: 2x80 0 2x40}
      - {series: 'rbfoundry_coordinator_active{instance="c1"}', values: 1x120}
      - {series: 'rbfoundry_ready{instance="c1"}', values: 1x120}
      - {series: 'rbfoundry_ready{instance="drained-worker"}', values: 0x120}
      - {series: 'rbfoundry_replica_committed{instance="r1"}', values: 0+400x120}
      - {series: 'rbfoundry_open_requests{instance="c1"}', values: 5x120}
      - {series: 'rbfoundry_workers{instance="c1"}', values: 8x120}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 90m, exp_samples: []}

  - name: every alert can fire
    interval: 1m
    input_series:
      - {series: 'rbfoundry_ledger_alarms_total{instance="c1"}', values: 0x80 1x40}
      - {series: 'rbfoundry_ledger_refused_total{instance="c1"}', values: 0x80 1x40}
      - {series: 'rbfoundry_coordinator_active{instance="c1"}', values: 1x120}
      - {series: 'rbfoundry_ready{instance="c1"}', values: 0x120}
      - {series: 'rbfoundry_open_requests{instance="c1"}', values: 5x120}
      - {series: 'rbfoundry_workers{instance="c1"}', values: 0x120}
      - {series: 'rbfoundry_learner_behind{instance="c1"}', values: 20000x120}
      - {series: 'rbfoundry_ready{instance="r1"}', values: 0x120}
      - {series: 'rbfoundry_replica_recovered{instance="r1"}', values: 1x120}
      - {series: 'rbfoundry_replica_committed{instance="r1"}', values: 7x120}
      - {series: 'rbfoundry_replica_peer_restarts{instance="r1"}', values: 3x120}
      - {series: 'rbfoundry_replica_disk_problem{instance="r1"}', values: 1x120}
      - {series: 'rbfoundry_replica_disk_free_bytes{instance="r1"}', values: 140x120}
      - {series: 'rbfoundry_replica_disk_reserve_bytes{instance="r1"}', values: 100x120}
      - {series: 'up{job="rbfoundry", instance="r2"}', values: 0x120}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 90m
        exp_samples: [{labels: "{}", value: 12}]
