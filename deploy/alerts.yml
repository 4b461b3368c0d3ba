# Rules for Prometheus. docs/how-to/monitoring.md says where the metrics come from.
# `promtool test rules deploy/alerts.test.yml` tries them.
groups:
  - name: splitledger-alliance  # for the operator, from the console, which shows the latest job
    rules:
      - alert: ConsoleBlind
        expr: |
          up{job="splitledger"} == 0
          or (time() - splitledger_look_timestamp_seconds > 60
              unless on (run) (splitledger_phase{phase="finished"} == 1
                               unless on (run) splitledger_trunk_ready))
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The console is down or has stopped looking, so no other alert fires."}
      - alert: NothingSaved
        expr: |
          increase(splitledger_saved_steps_total[5m]) == 0
          and on (run) splitledger_phase{phase="training"} == 1
          unless on (run) splitledger_outside_hours == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No step is being saved. The console says why."}
      - alert: HospitalNotSaving
        expr: splitledger_hospital_not_saving == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.hospital }} is out of touch, or has steps left and saves none."}
      - alert: HospitalOutsideHours  # it is no fault, and needs nobody
        expr: splitledger_hospital_back_timestamp_seconds > 0
        labels: {severity: info}
        annotations: {summary: "{{ $labels.hospital }} is outside its hours until {{ $value | humanizeTimestamp }}."}
      - alert: HospitalOftenRefused
        expr: |
          rate(splitledger_hospital_refused_steps_total[15m])
          > 0.25 * rate(splitledger_hospital_saved_steps_total[15m])
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Over a fifth of the steps of {{ $labels.hospital }} are refused."}
      - alert: TrunkServerDown
        expr: splitledger_trunk_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.server }} takes no steps. The console says why."}
      - alert: LedgerMemberDown
        expr: splitledger_ledger_member_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.member }} does not vote. The ledger needs three of its four members."}
      - alert: NodeSlow  # also if it is given work again now and then, and relapses
        expr: |
          avg_over_time(splitledger_node_slow[5m]) > 0.5
          unless on (run) splitledger_phase{phase="finished"} == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} is slow beside its peers. The console says why."}
      - alert: ServerComputesWrongly
        expr: splitledger_server_differs == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.server }} has other results than its peers. The console says what to do."}
      - alert: QueueNeedsOperator
        expr: splitledger_queue_needs_operator == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "A job has failed, or no trunk server says how later jobs stand."}
      - alert: SnapshotPending
        expr: splitledger_pending_snapshots > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "A snapshot has lacked a part for an hour."}
      - alert: CertificateExpiring  # of any node or operator, so its own renewal has failed
        expr: splitledger_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.node }} has under 14 days left. Renew or revoke it."}
      - alert: CertificateDisputed
        expr: splitledger_certificate_disputed == 1
        labels: {severity: critical}
        annotations: {summary: "The key of {{ $labels.node }} has two holders, and may be stolen. The console says what to do."}

  - name: splitledger-site  # for a hospital's IT, from `--metrics-file`
    rules:
      - alert: SiteNotRunning
        expr: |
          time() - splitledger_site_written_timestamp_seconds > 60
          and (splitledger_site_done == 0 or splitledger_site_stays == 1)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The process of {{ $labels.hospital }} has stopped. See its log."}
      - alert: SiteNotSaving
        expr: |
          changes(splitledger_site_saved_steps[5m]) == 0
          and splitledger_site_saved_steps < splitledger_site_job_steps
          and splitledger_site_paused == 0
          unless splitledger_site_back_timestamp_seconds > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.hospital }} saves no steps. See its `waiting` file."}
      - alert: SiteCertificateExpiring
        expr: |
          splitledger_site_certificate_expiry_timestamp_seconds - time() < 14 * 86400
          and (splitledger_site_done == 0 or splitledger_site_stays == 1)
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.hospital }} has under 14 days left."}
