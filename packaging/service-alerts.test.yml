rule_files: [service-alerts.yml]
tests:
  - name: the service
    interval: 1m
    input_series:
      - { series: 'feederwide_service_last_issue_timestamp_seconds{instance="a"}', values: 0x4 300x15 }
      - { series: 'feederwide_service_period_seconds{instance="a"}', values: 300x20 }
      - { series: 'feederwide_service_active{instance="a"}', values: 1x20 }
      - { series: 'feederwide_service_table_refused{instance="a"}', values: 0x9 1x10 }
    alert_rule_test:
      - { eval_time: 9m, alertname: TableRefused, exp_alerts: [] }
      - eval_time: 10m
        alertname: TableRefused
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations: { summary: "a refuses the newest table." }
      - { eval_time: 15m, alertname: ServiceIssuesNothing, exp_alerts: [] }
      - eval_time: 16m
        alertname: ServiceIssuesNothing
        exp_alerts:
          - exp_labels: { instance: a, severity: page }
            exp_annotations: { summary: "a has issued no session for two periods." }

  - name: A dead service pages
    interval: 1m
    input_series:
      - { series: 'feederwide_service_active{instance="a"}', values: 1x4 stale }
    alert_rule_test:
      - { eval_time: 4m, alertname: ServiceDown, exp_alerts: [] }
      - eval_time: 8m
        alertname: ServiceDown
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No copy of the service is at work." }
