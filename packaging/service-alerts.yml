# Example alerts for `feederwide serve`. Its log says what is wrong.
groups:
  - name: feederwide-service
    rules:
      - alert: ServiceIssuesNothing
        expr: time() - feederwide_service_last_issue_timestamp_seconds > 2 * feederwide_service_period_seconds
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has issued no session for two periods." }

      - alert: ServiceDown
        expr: absent(feederwide_service_active == 1)
        for: 2m
        labels: { severity: page }
        annotations: { summary: "No copy of the service is at work." }

      - alert: TableRefused
        expr: feederwide_service_table_refused > 0 and feederwide_service_active > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} refuses the newest table." }
