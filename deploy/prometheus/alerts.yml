# Prometheus alert rules for one moeserve cluster. See docs/monitoring.md.
groups:
  - name: moeserve
    rules:
      - alert: MoeserveProcessDown
        expr: up{job="moeserve",autoscaled!="true"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer /metrics."

      - alert: MoeserveNoHealthyGateway
        expr: absent(moeserve_gateway_healthy == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No gateway accepts requests.

      - alert: MoeserveNoLeader
        expr: absent(moeserve_controller_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No controller leads, so nodes cannot join and placement cannot change.

      - alert: MoeserveNodeUnreachable
        expr: >
          moeserve_controller_nodes{state="unreachable"} > 0
          and on (instance) moeserve_controller_is_leader == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The leader cannot reach {{ $value }} nodes of role {{ $labels.node_role }}."

      - alert: MoeserveCapacityLow
        expr: >
          moeserve_controller_needed_nodes > ignoring (state) (
          moeserve_controller_nodes{state="active",node_role="orchestrator"} + 1
          or 1.5 * moeserve_controller_nodes{state="active"} + 1)
          and on (instance) moeserve_controller_is_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The load needs {{ $value }} nodes of role {{ $labels.node_role }}."

      # The 5 minutes cover a new leader's first attempt to start the worker.
      - alert: MoeserveWorkerFailed
        expr: max(max_over_time(min_over_time(moeserve_controller_failed_workers[1m])[5m:15s])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} autoscaled workers are lost, or fail to start or stop."

      - alert: MoeserveWorkerCommandsFail
        expr: increase(moeserve_controller_worker_failures_total[10m]) > 2
        labels: {severity: warning}
        annotations:
          summary: Workers fail to start or stop; `moeserve status` lists the errors.

      - alert: MoeserveLedgerUnavailable
        expr: moeserve_ledger_available == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to PostgreSQL and refuses new requests."

      - alert: MoeserveLedgerNoPrimary
        expr: min(moeserve_controller_ledger_primary_missing) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No ledger member can be promoted safely; `moeserve status` says why.

      - alert: MoeserveLedgerDegraded
        expr: >
          min(sum by (instance) (moeserve_controller_ledger_members{state!~"primary|standby"})) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ledger members are down or behind, so a failover may be refused."

      - alert: MoeserveLedgerEtcdDown
        expr: min(moeserve_controller_ledger_unreachable_etcd_members) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} etcd members of the ledger fail quorum reads."

      - alert: MoeserveLedgerStandbyCloned
        expr: max(increase(moeserve_controller_ledger_clones_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A ledger member has diverged or fallen behind, and is cloned again.

      - alert: MoeserveLedgerDiskLow
        expr: min(moeserve_controller_ledger_disk_free_ratio) < 0.2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A ledger member's disk is over 80% full.

      - alert: MoeserveLedgerArchiveFailing
        expr: max(moeserve_controller_ledger_archive_delay_seconds) > 120
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The ledger's WAL does not reach the backup repository.

      - alert: MoeserveLedgerArchiveGap
        expr: max(max_over_time(moeserve_controller_ledger_archive_gap[15m])) > 0
        labels: {severity: critical}
        annotations:
          summary: WAL is missing, so no time from the gap to the next base backup can be restored.

      - alert: MoeserveLedgerBackupOverdue
        expr: max(moeserve_controller_ledger_backup_age_seconds) > 30 * 3600
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: A backup repository has no base backup of the last 30 hours.

      - alert: MoeserveRequestsRefused
        expr: >
          sum(rate(moeserve_gateway_refused_requests_total{reason="unavailable"}[5m]))
          > 0.01 * sum(rate(moeserve_gateway_accepted_requests_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of requests get status 503.

      - alert: MoeserveGoodFractionLow
        expr: >
          sum(rate(moeserve_gateway_request_verdicts_total{verdict="good"}[5m])) < 0.99 * (
          sum(rate(moeserve_gateway_request_verdicts_total[5m]))
          + sum(rate(moeserve_gateway_refused_requests_total{reason="unavailable"}[5m])))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Under 99% of requests are good.

      - alert: MoeserveRequestsFailing
        expr: >
          sum(rate(moeserve_gateway_request_verdicts_total{verdict="failed"}[5m]))
          > 0.001 * sum(rate(moeserve_gateway_request_verdicts_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: More than 0.1% of accepted requests end with a server error.

      - alert: MoeserveCertificateExpiring
        expr: (moeserve_gateway_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The endpoint's certificate on {{ $labels.instance }} expires within 14 days."

      - alert: MoeserveFirstTokenSlow
        expr: >
          histogram_quantile(0.95,
            sum by (le) (rate(moeserve_gateway_time_to_first_token_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The 95th percentile of the time to first token exceeds 1 s.

      - alert: MoeserveTokenGapsLong
        expr: >
          histogram_quantile(0.99,
            sum by (le) (rate(moeserve_gateway_inter_token_latency_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The 99th percentile of the gap between tokens exceeds 250 ms.

      - alert: MoeserveExpertCallsFailing
        expr: increase(moeserve_expert_client_failed_batches_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Streams on {{ $labels.instance }} ended because no expert host answered."

      - alert: MoeserveWeightLoadsFailing
        expr: increase(moeserve_expert_host_load_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot load weights; run `moeserve model check` there."

      - alert: MoeserveWeightLoadsStalled
        expr: >-
          rate(moeserve_expert_host_load_seconds_total[2m]) > 0.9
          and rate(moeserve_expert_host_loaded_bytes_total[2m]) == 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has loaded nothing for 2 minutes; check its disk."
