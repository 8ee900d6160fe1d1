# Input of `promtool test rules`.
rule_files: [../deploy/prometheus/alerts.yml]
tests:
  - name: a stopped worker is no failure if it is autoscaled
    interval: 1m
    input_series:
      - series: up{job="moeserve",instance="fixed"}
        values: 0x5
      - series: up{job="moeserve",instance="worker",autoscaled="true"}
        values: 0x5
    alert_rule_test:
      - eval_time: 5m
        alertname: MoeserveProcessDown
        exp_alerts:
          - exp_labels: {severity: warning, job: moeserve, instance: fixed}
            exp_annotations: {summary: fixed does not answer /metrics.}

  - name: an autoscaled worker restarts, and later stays dead through a controller failover
    interval: 15s
    input_series:
      - series: moeserve_controller_failed_workers{instance="first"}
        values: 0x3 1x2 0x32 1x79 stale
      - series: moeserve_controller_failed_workers{instance="second"}
        values: 0x132 1x26 0x40
    alert_rule_test:
      - {eval_time: 2m, alertname: MoeserveWorkerFailed}
      - &worker_failed
        eval_time: 12m
        alertname: MoeserveWorkerFailed
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "1 autoscaled workers are lost, or fail to start or stop."}
      - {<<: *worker_failed, eval_time: 29m}
      - {<<: *worker_failed, eval_time: 34m}
      - {<<: *worker_failed, eval_time: 39m}
      - {eval_time: 46m, alertname: MoeserveWorkerFailed}

  - name: the leader loses an expert host, and then no controller leads
    interval: 1m
    input_series:
      - series: moeserve_controller_is_leader{instance="leader"}
        values: 1x10 0x5
      - series: moeserve_controller_is_leader{instance="standby"}
        values: 0x15
      - series: moeserve_controller_nodes{instance="leader",node_role="expert-host",state="unreachable"}
        values: 0x2 1x12
      - series: moeserve_controller_nodes{instance="standby",node_role="expert-host",state="unreachable"}
        values: 3x15
      - series: moeserve_controller_nodes{instance="leader",node_role="expert-host",state="active"}
        values: 2x2 1x12
      - series: moeserve_controller_needed_nodes{instance="leader",node_role="expert-host"}
        values: 4x15
    alert_rule_test:
      - {eval_time: 2m, alertname: MoeserveNodeUnreachable}
      - {eval_time: 6m, alertname: MoeserveCapacityLow}
      - {eval_time: 10m, alertname: MoeserveNoLeader}
      - eval_time: 5m
        alertname: MoeserveNodeUnreachable
        exp_alerts:
          - exp_labels: {severity: warning, instance: leader, node_role: expert-host, state: unreachable}
            exp_annotations: {summary: The leader cannot reach 1 nodes of role expert-host.}
      - eval_time: 9m
        alertname: MoeserveCapacityLow
        exp_alerts:
          - exp_labels: {severity: warning, instance: leader, node_role: expert-host}
            exp_annotations: {summary: The load needs 4 nodes of role expert-host.}
      - eval_time: 13m
        alertname: MoeserveNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No controller leads, so nodes cannot join and placement cannot change.

  - name: the demand uses up the slack and then exceeds the workers, which fail to start
    interval: 1m
    input_series:
      - series: moeserve_controller_is_leader{instance="leader"}
        values: 1x20
      - series: moeserve_controller_nodes{instance="leader",node_role="orchestrator",state="active"}
        values: 12x20
      - series: moeserve_controller_needed_nodes{instance="leader",node_role="orchestrator"}
        values: 13x9 14x10
      - series: moeserve_controller_worker_failures_total{instance="leader"}
        values: 0x4 1x4 2+1x10
    alert_rule_test:
      - {eval_time: 9m, alertname: MoeserveCapacityLow}
      - {eval_time: 9m, alertname: MoeserveWorkerCommandsFail}
      - eval_time: 16m
        alertname: MoeserveCapacityLow
        exp_alerts:
          - exp_labels: {severity: warning, instance: leader, node_role: orchestrator}
            exp_annotations: {summary: The load needs 14 nodes of role orchestrator.}
      - eval_time: 16m
        alertname: MoeserveWorkerCommandsFail
        exp_alerts:
          - exp_labels: {severity: warning, instance: leader}
            exp_annotations:
              summary: Workers fail to start or stop; `moeserve status` lists the errors.

  - name: quota refusals are normal, and refusals for overload are not
    interval: 1m
    input_series:
      - series: moeserve_gateway_accepted_requests_total
        values: 0+1000x30
      - series: moeserve_gateway_refused_requests_total{reason="quota"}
        values: 0+500x30
      - series: moeserve_gateway_refused_requests_total{reason="unavailable"}
        values: 0x15 0+50x15
    alert_rule_test:
      - {eval_time: 15m, alertname: MoeserveRequestsRefused}
      - eval_time: 30m
        alertname: MoeserveRequestsRefused
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: More than 1% of requests get status 503.}

  - name: a backup repository fails, WAL is discarded, and no base backup follows
    interval: 1m
    input_series:
      - series: moeserve_controller_ledger_archive_delay_seconds{instance="a"}
        values: 1x4 60+60x5 0x80
      - series: moeserve_controller_ledger_archive_gap{instance="a"}
        values: 0x10 1 0x80
      - series: moeserve_controller_ledger_backup_age_seconds{instance="a"}
        values: 107400+60x90
    alert_rule_test:
      - {eval_time: 6m, alertname: MoeserveLedgerArchiveFailing}
      - eval_time: 9m
        alertname: MoeserveLedgerArchiveFailing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: The ledger's WAL does not reach the backup repository.}
      - {eval_time: 10m, alertname: MoeserveLedgerArchiveGap}
      - eval_time: 20m
        alertname: MoeserveLedgerArchiveGap
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: WAL is missing, so no time from the gap to the next base backup can be restored.
      - {eval_time: 30m, alertname: MoeserveLedgerArchiveGap}
      - {eval_time: 60m, alertname: MoeserveLedgerBackupOverdue}
      - eval_time: 75m
        alertname: MoeserveLedgerBackupOverdue
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: A backup repository has no base backup of the last 30 hours.}

  - name: a ledger member's disk fills
    interval: 1m
    input_series:
      - series: moeserve_controller_ledger_disk_free_ratio{instance="a"}
        values: 0.3x2 0.1x3
    alert_rule_test:
      - {eval_time: 2m, alertname: MoeserveLedgerDiskLow}
      - eval_time: 5m
        alertname: MoeserveLedgerDiskLow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: A ledger member's disk is over 80% full.}

  - name: a ledger standby is cloned again, and then an election is refused
    interval: 1m
    input_series:
      - series: moeserve_controller_ledger_clones_total{instance="a"}
        values: 0x2 1x12
      - series: moeserve_controller_ledger_members{instance="a",state="standby"}
        values: 2x2 1x12
      - series: moeserve_controller_ledger_members{instance="a",state="starting"}
        values: 0x2 1 0x11
      - series: moeserve_controller_ledger_members{instance="a",state="restarted"}
        values: 0x3 1x11
      - series: moeserve_controller_ledger_primary_missing{instance="a"}
        values: 0x9 1x5
      - series: moeserve_controller_ledger_primary_missing{instance="partitioned"}
        values: 1x15
      - series: moeserve_controller_ledger_unreachable_etcd_members{instance="a"}
        values: 0x2 1x12
    alert_rule_test:
      - {eval_time: 2m, alertname: MoeserveLedgerEtcdDown}
      - eval_time: 4m
        alertname: MoeserveLedgerEtcdDown
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 1 etcd members of the ledger fail quorum reads.}
      - {eval_time: 2m, alertname: MoeserveLedgerStandbyCloned}
      - {eval_time: 2m, alertname: MoeserveLedgerDegraded}
      - {eval_time: 9m, alertname: MoeserveLedgerNoPrimary}
      - eval_time: 4m
        alertname: MoeserveLedgerStandbyCloned
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A ledger member has diverged or fallen behind, and is cloned again.
      - eval_time: 4m
        alertname: MoeserveLedgerDegraded
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 1 ledger members are down or behind, so a failover may be refused.
      - eval_time: 12m
        alertname: MoeserveLedgerNoPrimary
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No ledger member can be promoted safely; `moeserve status` says why.

  - name: the disk of a host hangs during a load
    interval: 1m
    input_series:
      - series: moeserve_expert_host_load_seconds_total{instance="host"}
        values: 0+60x10
      - series: moeserve_expert_host_loaded_bytes_total{instance="host"}
        values: 0+1000x5 5000x4
    alert_rule_test:
      - {eval_time: 5m, alertname: MoeserveWeightLoadsStalled}
      - eval_time: 9m
        alertname: MoeserveWeightLoadsStalled
        exp_alerts:
          - exp_labels: {severity: critical, instance: host}
            exp_annotations: {summary: host has loaded nothing for 2 minutes; check its disk.}

  - name: requests are late, then refused, and then fail
    interval: 1m
    input_series:
      - series: moeserve_gateway_request_verdicts_total{verdict="good"}
        values: 0+1000x80
      - series: moeserve_gateway_request_verdicts_total{verdict="late_gaps"}
        values: 0+6x80
      - series: moeserve_gateway_refused_requests_total{reason="unavailable"}
        values: 0x20 0+6x20 120x40
      - series: moeserve_gateway_request_verdicts_total{verdict="failed"}
        values: 0x60 0+2x20
    alert_rule_test:
      - {eval_time: 20m, alertname: MoeserveGoodFractionLow}
      - eval_time: 40m
        alertname: MoeserveGoodFractionLow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: Under 99% of requests are good.}
      - {eval_time: 60m, alertname: MoeserveRequestsFailing}
      - eval_time: 75m
        alertname: MoeserveRequestsFailing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: More than 0.1% of accepted requests end with a server error.}

  - name: a certificate expires in 14 days and 10 minutes, and another gateway has none
    interval: 1m
    input_series:
      - series: moeserve_gateway_certificate_expiry_timestamp_seconds{instance="tls"}
        values: 1210200x20
      - series: moeserve_gateway_certificate_expiry_timestamp_seconds{instance="plain"}
        values: 0x20
    alert_rule_test:
      - {eval_time: 5m, alertname: MoeserveCertificateExpiring}
      - eval_time: 15m
        alertname: MoeserveCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: tls}
            exp_annotations: {summary: "The endpoint's certificate on tls expires within 14 days."}
