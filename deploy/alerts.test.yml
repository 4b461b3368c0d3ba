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
