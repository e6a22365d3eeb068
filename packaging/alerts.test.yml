# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: A fleet that is well, but for one failed session, raises nothing
    interval: 1m
    input_series:
      - { series: 'up{job="feederwide", instance="a"}', values: 1x30 }
      - { series: 'feederwide_uptime_seconds{job="feederwide", instance="a"}', values: 0+60x30 }
      - { series: 'feederwide_session{job="feederwide", instance="a"}', values: 1x4 2x4 3x4 4x4 5x4 6x5 }
      - { series: 'feederwide_failed_buses{job="feederwide", instance="a", cause="limit"}', values: 0x5 1x3 0x20 }
      - { series: 'feederwide_local_control_buses{job="feederwide", instance="a"}', values: 1 0x9 1 0x18 }
    promql_expr_test:
      - { expr: 'count(count_over_time(ALERTS{alertstate="firing"}[30m]))', eval_time: 30m, exp_samples: [] }

  - name: Sessions that keep failing page once, though each new one hides the failure for a minute
    interval: 1m
    input_series:
      - { series: 'feederwide_failed_buses{job="feederwide", instance="a", cause="silent"}', values: 0 1x3 0 1x3 0 1x3 }
      - { series: 'feederwide_failed_buses{job="feederwide", instance="b", cause="silent"}', values: 0 1x3 0 1x3 0 1x3 }
    alert_rule_test:
      - eval_time: 14m
        alertname: SessionsFailing
        exp_alerts:
          - exp_labels: { job: feederwide, cause: silent, severity: page }
            exp_annotations: { summary: "Sessions keep failing: silent." }

  - name: Forecasts that stop coming page
    interval: 1m
    input_series:
      - { series: 'feederwide_uptime_seconds{job="feederwide", instance="a"}', values: 0+60x20 }
      - { series: 'feederwide_session{job="feederwide", instance="a"}', values: 1x4 2x15 }
    alert_rule_test:
      - eval_time: 18m
        alertname: ForecastsMissing
        exp_alerts:
          - exp_labels: { job: feederwide, severity: page }
            exp_annotations: { summary: "1 nodes have had no forecast for two sessions." }

  - name: A void proof raises a ticket at once, and pages if the next session does not mend it
    interval: 1m
    input_series:
      - { series: 'feederwide_proof_void_buses{job="feederwide", instance="a"}', values: 0 1x10 }
      - { series: 'feederwide_proof_void_buses{job="feederwide", instance="b"}', values: 0 2x10 }
    alert_rule_test:
      - eval_time: 3m
        alertname: ProofVoidBriefly
        exp_alerts:
          - exp_labels: { job: feederwide, severity: ticket }
            exp_annotations: { summary: "At 3 buses the devices do not do what was proved." }
      - { eval_time: 6m, alertname: ProofVoid, exp_alerts: [] }
      - eval_time: 9m
        alertname: ProofVoid
        exp_alerts:
          - exp_labels: { job: feederwide, severity: page }
            exp_annotations: { summary: "At 3 buses the devices do not do what was proved. Limits may be broken." }
