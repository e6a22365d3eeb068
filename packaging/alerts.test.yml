# promtool test rules alerts.test.yml. tests/test_alerts.py runs that, and requires each alert to fire in some test.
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
      # This host is switched out.
      - { series: 'feederwide_uptime_seconds{job="feederwide", instance="b"}', values: 0+60x20 }
      - { series: 'feederwide_session{job="feederwide", instance="b"}', values: 0+0x20 }
      - { series: 'feederwide_buses{job="feederwide", instance="b", phase="applied"}', values: 0+0x20 }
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

  - name: Without standbys, a host that is down pages
    interval: 1m
    input_series:
      - { series: 'up{job="feederwide", instance="a"}', values: 1 0x5 }
      - { series: 'up{job="feederwide", instance="b"}', values: 1x6 }
    alert_rule_test:
      - { eval_time: 2m, alertname: NodeDown, exp_alerts: [] }
      - eval_time: 3m
        alertname: NodeDown
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: page }
            exp_annotations: { summary: "a does not answer, and not every such host has a standby in its place." }
      - { eval_time: 3m, alertname: NodeCovered, exp_alerts: [] }

  - name: A host that a standby covers raises a ticket, and no page
    interval: 1m
    input_series:
      - { series: 'up{job="feederwide", instance="a"}', values: 1 0x20 }
      - { series: 'up{job="feederwide", instance="b"}', values: 1x21 }
      - { series: 'feederwide_shards_standing_in{job="feederwide", instance="b"}', values: 0 1x20 }
    alert_rule_test:
      - { eval_time: 3m, alertname: NodeDown, exp_alerts: [] }
      - { eval_time: 2m, alertname: NodeCovered, exp_alerts: [] }
      - eval_time: 3m
        alertname: NodeCovered
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: ticket }
            exp_annotations: { summary: "a does not answer. A standby runs its buses, so sessions go on." }
      - { eval_time: 15m, alertname: StandingIn, exp_alerts: [] }
      - eval_time: 16m
        alertname: StandingIn
        exp_alerts:
          - exp_labels: { job: feederwide, instance: b, severity: ticket }
            exp_annotations: { summary: "b is running the buses of a host that is down." }

  - name: One standby does not cover two hosts
    interval: 1m
    input_series:
      - { series: 'up{job="feederwide", instance="a"}', values: 1 0x5 }
      - { series: 'up{job="feederwide", instance="c"}', values: 1 0x5 }
      - { series: 'feederwide_shards_standing_in{job="feederwide", instance="b"}', values: 0 1x5 }
    alert_rule_test:
      - eval_time: 3m
        alertname: NodeDown
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: page }
            exp_annotations: { summary: "a does not answer, and not every such host has a standby in its place." }
          - exp_labels: { job: feederwide, instance: c, severity: page }
            exp_annotations: { summary: "c does not answer, and not every such host has a standby in its place." }
      - { eval_time: 3m, alertname: NodeCovered, exp_alerts: [] }

  - name: A group that is short of hosts pages, but not one that never had any to spare
    interval: 1m
    input_series:
      - { series: 'feederwide_shards_stopped{job="feederwide", instance="a"}', values: 0 1x5 }
      - { series: 'feederwide_shards_stopped{job="feederwide", instance="b"}', values: 0x6 }
      - { series: 'feederwide_failures_tolerated{job="feederwide", instance="a"}', values: 1 0x5 }
      - { series: 'feederwide_hosts_down{job="feederwide", instance="a"}', values: 0 1x5 }
      - { series: 'feederwide_failures_tolerated{job="feederwide", instance="b"}', values: 0x6 }
      - { series: 'feederwide_hosts_down{job="feederwide", instance="b"}', values: 0x6 }
    alert_rule_test:
      - { eval_time: 1m, alertname: ShardStopped, exp_alerts: [] }
      - eval_time: 2m
        alertname: ShardStopped
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: page }
            exp_annotations: { summary: "No host runs some buses that a could run: it lacks a majority of their group." }
      - { eval_time: 2m, alertname: NoFailureTolerated, exp_alerts: [] }
      - eval_time: 3m
        alertname: NoFailureTolerated
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: page }
            exp_annotations: { summary: "If one more host near a fails, its tree may stop committing." }

  - name: What is measured
    interval: 1m
    input_series:
      - { series: 'feederwide_beyond_limit_buses{job="feederwide", instance="a"}', values: 0 1 0 1x5 }
      - { series: 'feederwide_delivery_problem_devices{job="feederwide", instance="b"}', values: 0 1x5 }
    alert_rule_test:
      - { eval_time: 4m, alertname: LimitBroken, exp_alerts: [] }
      - eval_time: 5m
        alertname: LimitBroken
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: page }
            exp_annotations: { summary: "A voltage or a current on a is measured beyond its limit." }
      - { eval_time: 2m, alertname: DeviceNotDelivering, exp_alerts: [] }
      - eval_time: 3m
        alertname: DeviceNotDelivering
        exp_alerts:
          - exp_labels: { job: feederwide, instance: b, severity: ticket }
            exp_annotations: { summary: "A device on b has been measured not to follow its setpoint." }

  - name: Measurements that differ from the records
    interval: 1m
    input_series:
      - { series: 'feederwide_suspect_sensors{job="feederwide", instance="a"}', values: 0 1x40 }
      - { series: 'feederwide_record_discrepancies{job="feederwide", instance="b"}', values: 0 2x70 }
    alert_rule_test:
      - { eval_time: 30m, alertname: SensorSuspect, exp_alerts: [] }
      - eval_time: 31m
        alertname: SensorSuspect
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: ticket }
            exp_annotations: { summary: "A sensor on a is not believed." }
      - { eval_time: 60m, alertname: RecordsWrong, exp_alerts: [] }
      - eval_time: 61m
        alertname: RecordsWrong
        exp_alerts:
          - exp_labels: { job: feederwide, instance: b, severity: ticket }
            exp_annotations: { summary: "b measures a phase, a tap or a load that differs from the records." }

  - name: Devices that take no orders
    interval: 1m
    input_series:
      - { series: 'feederwide_devices{job="feederwide", instance="a", state="unconfirmed"}', values: 0 1x10 }
      - { series: 'feederwide_devices{job="feederwide", instance="b", state="lapsed"}', values: 0 1x10 }
      - { series: 'feederwide_fallback_problem_devices{job="feederwide", instance="a"}', values: 0 1x10 }
      - { series: 'feederwide_left_out_devices{job="feederwide", instance="a"}', values: 0 1x35 }
      - { series: 'feederwide_left_out_devices{job="feederwide", instance="b"}', values: 0 2x35 }
      - { series: 'feederwide_assumed_devices{job="feederwide", instance="b"}', values: 0 2x5 }
      - { series: 'feederwide_exposed_limits{job="feederwide", instance="b"}', values: 0 3x35 }
    alert_rule_test:
      - { eval_time: 5m, alertname: LimitsExposed, exp_alerts: [] }
      - eval_time: 6m
        alertname: LimitsExposed
        exp_alerts:
          - exp_labels: { job: feederwide, severity: ticket }
            exp_annotations: { summary: "Left-out devices may break 3 limits, if they do not do what is expected." }
      - { eval_time: 1m, alertname: DevicesAssumed, exp_alerts: [] }
      - eval_time: 2m
        alertname: DevicesAssumed
        exp_alerts:
          - exp_labels: { job: feederwide, severity: ticket }
            exp_annotations: { summary: "The limits are proved only for what 2 left-out devices are assumed to do." }
      - { eval_time: 5m, alertname: DeviceUnconfirmed, exp_alerts: [] }
      - eval_time: 6m
        alertname: DeviceUnconfirmed
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, state: unconfirmed, severity: page }
            exp_annotations: { summary: "A device on a takes no orders, and may hold an old setpoint." }
      - { eval_time: 5m, alertname: DeviceLapsed, exp_alerts: [] }
      - eval_time: 6m
        alertname: DeviceLapsed
        exp_alerts:
          - exp_labels: { job: feederwide, instance: b, state: lapsed, severity: ticket }
            exp_annotations: { summary: "A device on b takes no orders, and is under local control." }
      - { eval_time: 5m, alertname: FallbackNotKept, exp_alerts: [] }
      - eval_time: 6m
        alertname: FallbackNotKept
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: ticket }
            exp_annotations: { summary: "A device on a would not keep its fallback cap." }
      - { eval_time: 30m, alertname: DevicesLeftOut, exp_alerts: [] }
      - eval_time: 31m
        alertname: DevicesLeftOut
        exp_alerts:
          - exp_labels: { job: feederwide, severity: ticket }
            exp_annotations: { summary: "3 devices are left out of the sessions, and are at their fallbacks." }

  - name: Buses that go without forecasts or setpoints
    interval: 1m
    input_series:
      - { series: 'feederwide_provisional_buses{job="feederwide", instance="a"}', values: 0 4x20 }
      - { series: 'feederwide_local_control_buses{job="feederwide", instance="a"}', values: 0 2x20 }
      - { series: 'feederwide_applied_age_seconds{job="feederwide", instance="a"}', values: 0+60x20 }
      - { series: 'feederwide_broker_lost{job="feederwide", instance="a"}', values: _ 1x5 }
    alert_rule_test:
      - { eval_time: 11m, alertname: ProvisionalForecastsInUse, exp_alerts: [] }
      - eval_time: 12m
        alertname: ProvisionalForecastsInUse
        exp_alerts:
          - exp_labels: { job: feederwide, severity: ticket }
            exp_annotations: { summary: "4 buses get no forecasts, and their limits are proved only for provisional ones." }
      - { eval_time: 11m, alertname: LocalControl, exp_alerts: [] }
      - eval_time: 12m
        alertname: LocalControl
        exp_alerts:
          - exp_labels: { job: feederwide, severity: ticket }
            exp_annotations: { summary: "2 buses have applied no session for two sessions." }
      - { eval_time: 16m, alertname: SetpointsStale, exp_alerts: [] }
      - eval_time: 17m
        alertname: SetpointsStale
        exp_alerts:
          - exp_labels: { job: feederwide, severity: page }
            exp_annotations: { summary: "Some setpoints are more than three sessions old." }
      - { eval_time: 2m, alertname: BrokerLost, exp_alerts: [] }
      - eval_time: 3m
        alertname: BrokerLost
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: page }
            exp_annotations: { summary: "a cannot get forecasts from the broker." }

  - name: A host with a slow clock, a second copy and a bad disk
    interval: 1m
    input_series:
      - { series: 'feederwide_clock_error_seconds{job="feederwide", instance="a"}', values: 0 -9x10 }
      - { series: 'feederwide_second_copy_seen{job="feederwide", instance="a"}', values: 0 1x10 }
      - { series: 'feederwide_store_failures_total{job="feederwide", instance="a"}', values: 0x2 1x5 }
    alert_rule_test:
      - { eval_time: 5m, alertname: ClockWrong, exp_alerts: [] }
      - eval_time: 6m
        alertname: ClockWrong
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: ticket }
            exp_annotations: { summary: "The wall clock of a disagrees with most of its tree's." }
      - { eval_time: 1m, alertname: NodeRunsTwice, exp_alerts: [] }
      - eval_time: 2m
        alertname: NodeRunsTwice
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: ticket }
            exp_annotations: { summary: "A second copy of a has been running." }
      - { eval_time: 2m, alertname: DiskFailing, exp_alerts: [] }
      - eval_time: 3m
        alertname: DiskFailing
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: page }
            exp_annotations: { summary: "a cannot save, so it cannot vote." }

  - name: Links that are down, slow, lossy or wrongly keyed, but not stray datagrams
    interval: 1m
    input_series:
      - { series: 'feederwide_links_down{job="feederwide", instance="a"}', values: 0 1x5 }
      - { series: 'feederwide_link_delay_seconds{job="feederwide", instance="a"}', values: 0.3 1.5x20 }
      - { series: 'feederwide_link_loss_ratio{job="feederwide", instance="a"}', values: 0.02x21 }
      - { series: 'feederwide_link_delay_seconds{job="feederwide", instance="b"}', values: 0.3x21 }
      - { series: 'feederwide_link_loss_ratio{job="feederwide", instance="b"}', values: 0.02 0.2x20 }
      - { series: 'feederwide_datagrams_dropped_total{job="feederwide", instance="a", why="unauthentic"}', values: 0+10x20 }
      - { series: 'feederwide_datagrams_dropped_total{job="feederwide", instance="a", why="stray"}', values: 0+10x20 }
    alert_rule_test:
      - { eval_time: 2m, alertname: LinkDown, exp_alerts: [] }
      - eval_time: 3m
        alertname: LinkDown
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: ticket }
            exp_annotations: { summary: "a does not hear a neighbour." }
      - { eval_time: 15m, alertname: LinkPoor, exp_alerts: [] }
      - eval_time: 16m
        alertname: LinkPoor
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: ticket }
            exp_annotations: { summary: "A link of a is slow or lossy." }
          - exp_labels: { job: feederwide, instance: b, severity: ticket }
            exp_annotations: { summary: "A link of b is slow or lossy." }
      - { eval_time: 10m, alertname: DatagramsRefused, exp_alerts: [] }
      - eval_time: 11m
        alertname: DatagramsRefused
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, why: unauthentic, severity: ticket }
            exp_annotations: { summary: "a keeps dropping datagrams: unauthentic." }

  - name: an order
    interval: 1m
    input_series:
      - { series: 'feederwide_noncompliant_devices{job="feederwide", instance="a"}', values: 0 1x5 }
      - { series: 'feederwide_ordered_devices{job="feederwide", instance="a"}', values: 3x1450 }
    alert_rule_test:
      - { eval_time: 1m, alertname: OrderNotObeyed, exp_alerts: [] }
      - eval_time: 2m
        alertname: OrderNotObeyed
        exp_alerts:
          - exp_labels: { job: feederwide, instance: a, severity: page }
            exp_annotations: { summary: "A device of a does not comply with an order." }
      - { eval_time: 23h, alertname: OrderForgotten, exp_alerts: [] }
      - eval_time: 24h1m
        alertname: OrderForgotten
        exp_alerts:
          - exp_labels: { job: feederwide, severity: ticket }
            exp_annotations: { summary: "Devices have been under orders for a day." }
