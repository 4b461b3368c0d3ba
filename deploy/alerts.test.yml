rule_files: [alerts.yml]
tests:
  - name: a run that stands still alerts, unless it is paused, and so does a server between jobs
    interval: 1m
    input_series:
      - {series: 'splitledger_saved_steps_total{run="stuck"}', values: 0+60x5 300x20}
      - {series: 'splitledger_phase{run="stuck", phase="training"}', values: 1x25}
      - {series: 'splitledger_saved_steps_total{run="paused"}', values: 300x25}
      - {series: 'splitledger_phase{run="paused", phase="training"}', values: 0x25}
      - {series: 'splitledger_trunk_failing{run="stuck", server="trunk-1"}', values: 1x25}
      - {series: 'splitledger_trunk_failing{run="over", server="trunk-1"}', values: 1x25}
      - {series: 'splitledger_phase{run="over", phase="finished"}', values: 1x25}
      - {series: 'splitledger_phase{run="earlier", phase="finished"}', values: 1x25}
      - {series: 'splitledger_queue_needs_operator{run="earlier"}', values: 1x25}
    promql_expr_test:
      - expr: count by (alertname, run) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="NothingSaved", run="stuck"}', value: 1}
          - {labels: '{alertname="QueueNeedsOperator", run="earlier"}', value: 1}
          - {labels: '{alertname="TrunkServerDown", run="stuck"}', value: 1}
          - {labels: '{alertname="TrunkServerDown", run="over"}', value: 1}
  - name: a console that stops looking alerts between jobs, but not after a run on one machine
    interval: 1m
    input_series:
      - {series: 'splitledger_look_timestamp_seconds{run="served"}', values: 0x25}
      - {series: 'splitledger_phase{run="served", phase="finished"}', values: 1x25}
      - {series: 'splitledger_trunk_ready{run="served", server="trunk-0"}', values: 1x25}
      - {series: 'splitledger_look_timestamp_seconds{run="local"}', values: 0x25}
      - {series: 'splitledger_phase{run="local", phase="finished"}', values: 1x25}
    promql_expr_test:
      - expr: count by (alertname, run) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ConsoleBlind", run="served"}', value: 1}
  - name: a node that is slow most of the time is named, and one that was slow once is not
    interval: 1m
    input_series:
      - {series: 'splitledger_node_slow{run="a", node="trunk-1"}', values: 1 1 1 0 1 1 1 1 0 1 1}
      - {series: 'splitledger_node_slow{run="a", node="ledger-2"}', values: 0 0 0 0 0 0 0 1 1 0 0}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="NodeSlow", node="trunk-1"}', value: 1}
  - name: a server whose results differ is named, until it is reinstated
    interval: 1m
    input_series:
      - {series: 'splitledger_server_differs{run="a", server="trunk-1"}', values: 0 0 1 1 1 1}
      - {series: 'splitledger_server_differs{run="a", server="trunk-2"}', values: 1 1 1 1 0 0}
    promql_expr_test:
      - expr: count by (alertname, server) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="ServerComputesWrongly", server="trunk-1"}', value: 1}
  - name: the certificate of any role alerts near its end, and so does a key with two holders
    interval: 1m
    input_series:
      - {series: 'splitledger_certificate_expiry_timestamp_seconds{node="trunk-0"}', values: 1000000x45}
      - {series: 'splitledger_certificate_expiry_timestamp_seconds{node="ledger-0"}', values: 0x45}
      - {series: 'splitledger_certificate_expiry_timestamp_seconds{node="operator"}', values: 1300000x45}
      - {series: 'splitledger_certificate_disputed{node="operator"}', values: 1x45}
      - {series: 'splitledger_certificate_disputed{node="trunk-0"}', values: 0x45}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CertificateExpiring", node="trunk-0"}', value: 1}
          - {labels: '{alertname="CertificateExpiring", node="ledger-0"}', value: 1}
          - {labels: '{alertname="CertificateDisputed", node="operator"}', value: 1}
  - name: a site that runs and saves nothing alerts, and one that is done does not
    interval: 1m
    input_series:
      - {series: 'splitledger_site_written_timestamp_seconds{hospital="stuck"}', values: 0+60x25}
      - {series: 'splitledger_site_saved_steps{hospital="stuck"}', values: 5x25}
      - {series: 'splitledger_site_job_steps{hospital="stuck"}', values: 9x25}
      - {series: 'splitledger_site_paused{hospital="stuck"}', values: 0x25}
      - {series: 'splitledger_site_done{hospital="stuck"}', values: 0x25}
      - {series: 'splitledger_site_written_timestamp_seconds{hospital="done"}', values: 0x25}
      - {series: 'splitledger_site_saved_steps{hospital="done"}', values: 9x25}
      - {series: 'splitledger_site_job_steps{hospital="done"}', values: 9x25}
      - {series: 'splitledger_site_paused{hospital="done"}', values: 0x25}
      - {series: 'splitledger_site_done{hospital="done"}', values: 1x25}
    promql_expr_test:
      - expr: count by (alertname, hospital) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SiteNotSaving", hospital="stuck"}', value: 1}
  - name: a hospital outside its hours is no fault, and its alert says when it will be back
    interval: 1m
    input_series:
      - {series: 'splitledger_saved_steps_total{run="a"}', values: 300x25}
      - {series: 'splitledger_phase{run="a", phase="training"}', values: 1x25}
      - {series: 'splitledger_outside_hours{run="a"}', values: 1x25}
      - {series: 'splitledger_hospital_back_timestamp_seconds{run="a", hospital="h"}', values: 68400x25}
      - {series: 'splitledger_site_saved_steps{hospital="h"}', values: 5x25}
      - {series: 'splitledger_site_job_steps{hospital="h"}', values: 9x25}
      - {series: 'splitledger_site_paused{hospital="h"}', values: 0x25}
      - {series: 'splitledger_site_back_timestamp_seconds{hospital="h"}', values: 68400x25}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HospitalOutsideHours"}', value: 1}
    alert_rule_test:
      - alertname: HospitalOutsideHours
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: info, run: a, hospital: h}
            exp_annotations: {summary: "h is outside its hours until 1970-01-01 19:00:00 +0000 UTC."}
