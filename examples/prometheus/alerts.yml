# Alert rules for one rbfoundry cluster, whose roles are all scraped by a job named rbfoundry.
groups:
  - name: rbfoundry
    rules:
      - alert: RbfoundryAnswersInDoubt
        expr: max(rbfoundry_ledger_alarms_total) > max(max_over_time(rbfoundry_ledger_alarms_total[1d] offset 1h))
        labels: {severity: critical}
        annotations:
          summary: A dispute or a withdrawal in the last hour has put answers in doubt. `rbfoundry status` shows it.

      - alert: RbfoundryUnavailable
        expr: absent(rbfoundry_ready == 1 and rbfoundry_coordinator_active == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads with a quorum of replicas in reach. `rbfoundry ledger status` says why.

      - alert: RbfoundryNothingSaved
        expr: max(changes(rbfoundry_replica_committed[3m])) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The ledger saves nothing, although a coordinator writes several times a second. Its disks may be full.

      - alert: RbfoundryNoMargin
        expr: sum(rbfoundry_replica_recovered) <= 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value }} replicas can vote. Bring back the others before you restart any of these.

      - alert: RbfoundryVerdictRefused
        expr: max(rbfoundry_ledger_refused_total) > max(max_over_time(rbfoundry_ledger_refused_total[1d] offset 1h))
        labels: {severity: warning}
        annotations:
          summary: A worker sent a verdict that the ledger refused. That worker's log has the reason.

      - alert: RbfoundryProcessDown
        expr: up{job="rbfoundry"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: RbfoundryReplicaNotReady
        expr: rbfoundry_ready == 0 and rbfoundry_replica_recovered
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up, or hears no leader."

      - alert: RbfoundryReplicaRestarts
        expr: max(rbfoundry_replica_peer_restarts) >= 3
        labels: {severity: warning}
        annotations:
          summary: A replica has restarted {{ $value }} times in ten minutes. `rbfoundry status` names it.

      - alert: RbfoundryDiskProblem
        expr: rbfoundry_replica_disk_problem == 1
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} failed or was set aside. See docs/recovery.md."

      - alert: RbfoundryDiskFilling
        expr: rbfoundry_replica_disk_free_bytes < 1.5 * rbfoundry_replica_disk_reserve_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value | humanize1024 }}B of disk left."

      - alert: RbfoundryNoWorkers
        expr: max(rbfoundry_open_requests) > 0 and max(rbfoundry_workers) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Requests are open, and no worker is connected.

      - alert: RbfoundryLearnerBehind
        expr: max(rbfoundry_learner_behind) > 10000
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The learner is {{ $value }} verdicts behind. Searches go on with the weights that they have.
