# Example Prometheus alerts. They assume a scrape job called `feederwide`, and a forecast every five minutes.
# docs/operate/runbook.md says what to do about each.
groups:
  - name: feederwide
    rules:
      # The hosts that are down are covered if standbys run as many shards. Add your label for the tree to `by` and `on`.
      - alert: NodeDown
        expr: >
          up{job="feederwide"} == 0
          unless on (job) count by (job) (up == 0) <= sum by (job) (feederwide_shards_standing_in)
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not answer, and not every such host has a standby in its place." }

      - alert: NodeCovered
        expr: >
          up{job="feederwide"} == 0
          and on (job) count by (job) (up == 0) <= sum by (job) (feederwide_shards_standing_in)
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not answer. A standby runs its buses, so sessions go on." }

      - alert: DeviceUnconfirmed
        expr: feederwide_devices{state="unconfirmed"} > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "A device on {{ $labels.instance }} takes no orders, and may hold an old setpoint." }

      # It outlasts the next session, which leaves out a device that is merely out of reach and so mends the proof.
      - alert: ProofVoid
        expr: sum by (job) (feederwide_proof_void_buses) > 0
        for: 7m
        labels: { severity: page }
        annotations: { summary: "At {{ $value }} buses the devices do not do what was proved. Limits may be broken." }

      - alert: ProofVoidBriefly
        expr: sum by (job) (feederwide_proof_void_buses) > 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "At {{ $value }} buses the devices do not do what was proved." }

      # Clouds and changeovers can pass a limit for some seconds.
      - alert: LimitBroken
        expr: feederwide_beyond_limit_buses > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "A voltage or a current on {{ $labels.instance }} is measured beyond its limit." }

      - alert: DeviceNotDelivering
        expr: feederwide_delivery_problem_devices > 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "A device on {{ $labels.instance }} has been measured not to follow its setpoint." }

      - alert: FallbackNotKept
        expr: feederwide_fallback_problem_devices > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A device on {{ $labels.instance }} would not keep its fallback cap." }

      - alert: SensorSuspect
        expr: feederwide_suspect_sensors > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "A sensor on {{ $labels.instance }} is not believed." }

      - alert: RecordsWrong
        expr: feederwide_record_discrepancies > 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} measures a phase, a tap or a load that differs from the records." }

      - alert: ProvisionalForecastsInUse
        expr: sum by (job) (feederwide_provisional_buses) > 0
        for: 11m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} buses get no forecasts, and their limits are proved only for provisional ones." }

      - alert: DevicesLeftOut
        expr: sum by (job) (feederwide_left_out_devices) > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} devices are left out of the sessions, and are at their fallbacks." }

      # That is usual for a while on a feeder at its limits.
      - alert: LimitsExposed
        expr: sum by (job) (feederwide_exposed_limits) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Left-out devices may break {{ $value }} limits, if they do not do what is expected." }

      - alert: DevicesAssumed
        expr: sum by (job) (feederwide_assumed_devices) > 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The limits are proved only for what {{ $value }} left-out devices are assumed to do." }

      # A failure is the same on every node of a tree, so these alert once. Add your label for the tree to `by`.
      - alert: SessionsFailing
        expr: sum by (job, cause) (max_over_time(feederwide_failed_buses[5m])) > 0
        for: 12m
        labels: { severity: page }
        annotations: { summary: "Sessions keep failing: {{ $labels.cause }}." }

      - alert: SetpointsStale
        expr: max by (job) (feederwide_applied_age_seconds) > 1000
        labels: { severity: page }
        annotations: { summary: "Some setpoints are more than three sessions old." }

      - alert: ForecastsMissing
        expr: count by (job) (changes(feederwide_session[12m]) == 0 and feederwide_uptime_seconds > 720 unless sum without (phase) (feederwide_buses) == 0)
        labels: { severity: page }
        annotations: { summary: "{{ $value }} nodes have had no forecast for two sessions." }

      - alert: LocalControl
        expr: sum by (job) (feederwide_local_control_buses) > 0
        for: 11m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} buses have applied no session for two sessions." }

      - alert: DeviceLapsed
        expr: feederwide_devices{state="lapsed"} > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "A device on {{ $labels.instance }} takes no orders, and is under local control." }

      - alert: ClockWrong
        expr: abs(feederwide_clock_error_seconds) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The wall clock of {{ $labels.instance }} disagrees with most of its tree's." }

      - alert: NodeRunsTwice
        expr: feederwide_second_copy_seen > 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "A second copy of {{ $labels.instance }} has been running." }

      - alert: ShardStopped
        expr: feederwide_shards_stopped > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No host runs some buses that {{ $labels.instance }} could run: it lacks a majority of their group." }

      - alert: NoFailureTolerated
        expr: feederwide_failures_tolerated == 0 and feederwide_hosts_down > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "If one more host near {{ $labels.instance }} fails, its tree may stop committing." }

      - alert: StandingIn
        expr: feederwide_shards_standing_in > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is running the buses of a host that is down." }

      - alert: LinkDown
        expr: feederwide_links_down > 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not hear a neighbour." }

      - alert: OrderNotObeyed
        expr: feederwide_noncompliant_devices > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "A device of {{ $labels.instance }} does not comply with an order." }

      - alert: OrderForgotten
        expr: sum by (job) (feederwide_ordered_devices) > 0
        for: 24h
        labels: { severity: ticket }
        annotations: { summary: "Devices have been under orders for a day." }

      - alert: BrokerLost
        expr: feederwide_broker_lost > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} cannot get forecasts from the broker." }

      - alert: LinkPoor
        expr: feederwide_link_delay_seconds > 1 or feederwide_link_loss_ratio > 0.1
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "A link of {{ $labels.instance }} is slow or lossy." }

      - alert: DatagramsRefused
        expr: rate(feederwide_datagrams_dropped_total{why=~"other_version|unauthentic"}[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} keeps dropping datagrams: {{ $labels.why }}." }

      - alert: DiskFailing
        expr: increase(feederwide_store_failures_total[5m]) > 0 or feederwide_disk_stalled > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} cannot save, so it cannot vote." }
