# Example Prometheus alerts. Scrape /metrics on every server, with a viewer's bearer token.
groups:
  - name: hitless
    rules:
      - alert: HitlessNoLeader
        expr: absent(hitless_leader == 1)
        for: 1m
        annotations:
          summary: No hitless server is the leader. Check the servers and their database.
      - alert: HitlessUpgradePaused
        expr: hitless_upgrade_paused{reason!="operator_hold"} == 1
        for: 2m
        annotations:
          summary: The upgrade is blocked by {{ $labels.reason }}. `hitless status` gives the remedy.
      - alert: HitlessWindowAtRisk
        expr: >
          hitless_expected_finish_timestamp_seconds > hitless_window_end_timestamp_seconds
          unless hitless_next_window_start_timestamp_seconds
        for: 5m
        annotations:
          summary: The forecast ends after the window. Raise the host limit with `hitless set`.
      - alert: HitlessMemberUnreachable
        expr: hitless_members_unreachable > 0
        for: 15m
        annotations:
          summary: "{{ $value }} members send no heartbeat, and would block an upgrade."
      - alert: HitlessSlowHandoff
        expr: >
          increase(hitless_handoff_pause_seconds_count[10m])
          > ignoring(le) increase(hitless_handoff_pause_seconds_bucket{le="0.05"}[10m])
        annotations:
          summary: A handoff took over 50 ms; it is aborted at 80 ms. Check the hosts' CPU load.
      - alert: HitlessApiErrors
        expr: increase(hitless_api_probes_total{result="error"}[5m]) > 5
        annotations:
          summary: Probes of the cloud's API are failing.
      - alert: HitlessCertificateExpiring
        expr: hitless_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        annotations:
          summary: "The certificate {{ $labels.location }} of {{ $labels.subject }} expires within 30 days."
      - alert: HitlessCertificateError
        expr: hitless_certificate_error == 1
        for: 10m
        annotations:
          summary: "{{ $labels.subject }} cannot use the certificate {{ $labels.location }}. Its log has the cause."
