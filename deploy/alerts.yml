# Prometheus rules for one site. They expect every node's /metrics in the job "soundfix", scraped with a
# viewer token. A "page" means that rangers are missing sounds now; a "ticket" can wait for the morning.
groups:
  - name: soundfix
    rules:
      - alert: SoundfixDown
        expr: max(soundfix_ready) == 0 or absent(soundfix_ready)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: >-
            No node can serve, so nothing is being located. Each node's /readyz says what it waits for. After a
            power cut, start every replica, even with an empty disk; if one cannot be started, run
            the `soundfix recover` command that /readyz names.

      - alert: SoundfixNoLeader
        expr: max(soundfix_leading) == 0 and max(soundfix_ready) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Reports are being stored, but no node is locating them. Read the nodes' logs.

      - alert: SoundfixFallingBehind
        expr: soundfix_core_lag_reports > 2000 and on (instance) soundfix_leading == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The leader {{ $labels.instance }} is {{ $value }} reports behind, so locations are late."

      - alert: SoundfixOverloaded
        expr: max(max_over_time(soundfix_overloaded[1m])) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: >-
            More reports come than the machines can take, so some are refused and their sounds are late.
            `soundfix status` names the nodes. Give them more cores: see docs/sizing.md.

      - alert: SoundfixRegionDegraded
        expr: max(soundfix_degraded_regions) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: >-
            {{ $value }} region(s) are degraded. The map gives the reason for each; if it is
            `unreachable`, check the radio gateways.

      - alert: SoundfixDiskFailing
        expr: soundfix_archive_failing == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write its archive, and refuses reports. Is its disk full?"

      - alert: SoundfixNodeDown
        expr: up{job="soundfix"} == 0 or soundfix_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or cut off. One more failure may stop the site."

      - alert: SoundfixPartFailing
        expr: soundfix_faults > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Part of {{ $labels.instance }} does not work, such as its vote. `soundfix status` says which."

      - alert: SoundfixWorkerCrashing
        expr: increase(soundfix_worker_restarts_total[30m]) >= 2
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.worker }} process keeps ending on {{ $labels.instance }}. Read its log."

      - alert: SoundfixSlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(soundfix_ack_seconds_bucket[10m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Storing reports is slow on {{ $labels.instance }}. Check the replicas' disks and network."

      - alert: SoundfixRefusingRequests
        expr: sum by (cause) (rate(soundfix_refusals_total[5m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Senders keep being told to come back later ({{ $labels.cause }})."

      - alert: SoundfixBadReports
        expr: sum(increase(soundfix_rejected_lines_total[1h])) > 100
        labels: {severity: ticket}
        annotations:
          summary: Reports are being refused as malformed. The answer to the sender names each cause.

      - alert: SoundfixNoReports
        expr: max(delta(soundfix_stored_reports[6h])) == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: No array has reported for six hours. Check the radio server and its device token.

      - alert: SoundfixArraysOutOfUse
        expr: >-
          max(soundfix_arrays_by_state{state="calibrated"})
          / max(sum without (state) (soundfix_arrays_by_state)) < 0.9
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: Over a tenth of the arrays are silent, suspect or uncalibrated. The operator's view says why.

      - alert: SoundfixClockAdrift
        expr: abs(soundfix_clock_error_seconds) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} s from the site's. Check its NTP."

      - alert: SoundfixRadiosUnheard
        expr: max by (name) (soundfix_mqtt_connected) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No node is subscribed to the broker {{ $labels.name }}, so its uplinks are being lost."

      - alert: SoundfixAlertsNotArriving
        # The second half is for a tool that is seldom tried, as after a 410, and so seldom fails.
        expr: >-
          sum by (name) (rate(soundfix_alerts_total{outcome=~"failed|untied"}[2m])) > 0
          or (max by (name) (min_over_time(soundfix_alerts_owed[5m])) > 0
          unless sum by (name) (rate(soundfix_alerts_total{outcome=~"opened|updated|retracted"}[5m])) > 0)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Alerts are not reaching {{ $labels.name }}. The leader's log says why."

      - alert: SoundfixAlertsLate
        expr: max by (name) (soundfix_alerts_oldest_owed_seconds) > 30
        for: 2m
        labels: {severity: page}
        annotations:
          summary: >-
            An alert for {{ $labels.name }} has waited {{ $value | humanizeDuration }}. Make the tool answer
            sooner, or narrow its `sections` or `kinds`.

      - alert: SoundfixFeedClientsBehind
        expr: soundfix_feed_oldest_stream_seconds > 30
        for: 2m
        labels: {severity: page}
        annotations:
          summary: >-
            A feed client of {{ $labels.instance }} has waited {{ $value | humanizeDuration }} for its lines.
            Spread the clients over more nodes, or narrow their filters.

      - alert: SoundfixBackupFailing
        expr: max(soundfix_backup_failing) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Scheduled backups keep failing. `soundfix status` says why.

      - alert: SoundfixBackupOverdue
        expr: max(soundfix_backup_overdue) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The scheduled backup is overdue. If none has failed, the link to the store is too slow.

      - alert: SoundfixBatteriesLow
        expr: max(soundfix_low_batteries) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} arrays are low on battery. `soundfix arrays --to-visit` lists them."
