# Prometheus alert rules for Hawser. docs/monitoring.md has a runbook for each, under its name.
#
# Each fires once for a process, not once for a peer or a stream, so a cut that touches 4,000 cranes is a few
# alerts. The `streams` annotation names the worst, as PEER/STREAM.
#
# They work under any job name, and with scrapes up to a minute apart. So every range spans at least four minutes.
#
# `for` starts again whenever a fault lets up. So a rule that has it also fires for a fault that keeps coming back, unless
# that misses messages or time, which HawserDeadlineMissed reports.

groups:
  - name: hawser
    rules:
      # The process itself remembers a miss for a minute, so there is nothing to wait for.
      - alert: HawserDeadlineMissed
        expr: hawser_troubled_streams{trouble="deadline_missed"} > 0
        labels: { severity: critical }
        annotations:
          summary: "Over 0.1% of messages missed the deadline, on {{ $value }} of the streams of {{ $labels.instance }}"
          streams: 'Among them:{{ range printf `hawser_stream_trouble{instance="%s",trouble="deadline_missed"}` $labels.instance | query | sortByLabel "stream" | sortByLabel "peer" }} {{ .Labels.peer }}/{{ .Labels.stream }}{{ end }}'

      - alert: HawserStreamDown
        expr: hawser_troubled_streams{trouble="down"} > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Nothing gets through, on {{ $value }} of the streams of {{ $labels.instance }}"
          streams: 'Among them:{{ range printf `hawser_stream_trouble{instance="%s",trouble="down"}` $labels.instance | query | sortByLabel "stream" | sortByLabel "peer" }} {{ .Labels.peer }}/{{ .Labels.stream }}{{ end }}'

      - alert: HawserStreamSilent
        expr: hawser_troubled_streams{trouble="silent"} > 0
        labels: { severity: critical }
        annotations:
          summary: "The application sends nothing, on {{ $value }} of the streams of {{ $labels.instance }}"
          streams: 'Among them:{{ range printf `hawser_stream_trouble{instance="%s",trouble="silent"}` $labels.instance | query | sortByLabel "stream" | sortByLabel "peer" }} {{ .Labels.peer }}/{{ .Labels.stream }}{{ end }}'

      - alert: HawserApplicationUnreachable
        expr: hawser_troubled_streams{trouble=~"no_listener|gateway_unreachable"} > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Messages do not reach the application, on {{ $value }} of the streams of {{ $labels.instance }}"
          streams: 'Among them:{{ range printf `hawser_stream_trouble{instance="%s",trouble="%s"}` $labels.instance $labels.trouble | query | sortByLabel "stream" | sortByLabel "peer" }} {{ .Labels.peer }}/{{ .Labels.stream }}{{ end }}'

      - alert: HawserDeskGetsNothing
        expr: hawser_troubled_streams{trouble="desk_gets_nothing"} > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A desk gets nothing of its crane, for {{ $value }} of the streams of {{ $labels.instance }}"
          streams: 'Among them:{{ range printf `hawser_stream_trouble{instance="%s",trouble="desk_gets_nothing"}` $labels.instance | query | sortByLabel "stream" | sortByLabel "peer" }} {{ .Labels.peer }}/{{ .Labels.stream }}{{ end }}'

      # Long enough for a host to boot, since every desk of the port would say so.
      - alert: HawserDeskOutOfReach
        expr: hawser_unheard_unused_peers > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not hear {{ $value }} of its desks or hosts"

      - alert: HawserRemainingPathsTooSlow
        expr: |
          hawser_troubled_streams{trouble="over_target"} > 0
            or max_over_time(hawser_troubled_streams{trouble="over_target"}[5m])
              and avg_over_time((hawser_troubled_streams{trouble="over_target"} > bool 0)[5m:15s]) > 0.25
              and changes((hawser_troubled_streams{trouble="over_target"} > bool 0)[5m:15s]) > 4
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "The remaining paths could not carry {{ $value }} of the streams of {{ $labels.instance }}"
          streams: 'Among them:{{ range printf `hawser_stream_trouble{instance="%s",trouble="over_target"}` $labels.instance | query | sortByLabel "stream" | sortByLabel "peer" }} {{ .Labels.peer }}/{{ .Labels.stream }}{{ end }}'

      - alert: HawserOneCutFromFailure
        expr: |
          hawser_troubled_streams{trouble="exposed"} > 0
            or max_over_time(hawser_troubled_streams{trouble="exposed"}[5m])
              and avg_over_time((hawser_troubled_streams{trouble="exposed"} > bool 0)[5m:15s]) > 0.25
              and changes((hawser_troubled_streams{trouble="exposed"} > bool 0)[5m:15s]) > 4
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "One more cut would break the promise, for {{ $value }} of the streams of {{ $labels.instance }}"
          streams: 'Among them:{{ range printf `hawser_stream_trouble{instance="%s",trouble="exposed"}` $labels.instance | query | sortByLabel "stream" | sortByLabel "peer" }} {{ .Labels.peer }}/{{ .Labels.stream }}{{ end }}'

      - alert: HawserPathsShareAnInterface
        expr: hawser_troubled_streams{trouble="shared_interface"} > 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "Several paths leave {{ $labels.instance }} by one interface, for {{ $value }} of its streams"
          streams: 'Among them:{{ range printf `hawser_stream_trouble{instance="%s",trouble="shared_interface"}` $labels.instance | query | sortByLabel "stream" | sortByLabel "peer" }} {{ .Labels.peer }}/{{ .Labels.stream }}{{ end }}'

      - alert: HawserClockClaimContradicted
        expr: hawser_troubled_streams{trouble="clock_claim"} > 0
        labels: { severity: warning }
        annotations:
          summary: "A min_delay or a clock_error has proved false, for {{ $value }} of the streams of {{ $labels.instance }}"
          streams: 'Among them:{{ range printf `hawser_stream_trouble{instance="%s",trouble="clock_claim"}` $labels.instance | query | sortByLabel "stream" | sortByLabel "peer" }} {{ .Labels.peer }}/{{ .Labels.stream }}{{ end }}'

      - alert: HawserPathDown
        expr: |
          sum without (state) (hawser_path_peers{state=~"suspect|down|probing"})
            / sum without (state) (hawser_path_peers) > 0.1
          or sum without (state) (avg_over_time(hawser_path_peers{state=~"down|probing"}[5m]))
            / sum without (state) (avg_over_time(hawser_path_peers[5m])) > 0.25
            and sum without (state) (changes((hawser_path_peers{state="down"} > bool 0)[5m:15s])) > 4
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.path }} cannot {{ $labels.direction }} for {{ $value | humanizePercentage }} of the peers of {{ $labels.instance }}"

      # A count, since the first quarantine may be over between two scrapes.
      - alert: HawserRelayQuarantined
        expr: increase(hawser_path_quarantines_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "A relay of {{ $labels.path }} has sent false equations to {{ $labels.instance }}"
          peers: 'Among them:{{ range printf `hawser_peer_path_quarantines_total{instance="%s"} > 0` $labels.instance | query | sortByLabel "peer" }} {{ .Labels.peer }}{{ end }}'

      - alert: HawserStreamDropped
        expr: increase(hawser_path_dropped_streams_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.path }} drops one stream of {{ $labels.instance }}, and passes the others"
          peers: 'Among them:{{ range printf `hawser_peer_path_dropped_streams_total{instance="%s"} > 0` $labels.instance | query | sortByLabel "peer" }} {{ .Labels.peer }}{{ end }}'

      - alert: HawserRelaySick
        expr: increase(hawser_path_sick_relays_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has left a slow or lossy relay of {{ $labels.path }}"

      # A count must have risen in each minute. A rate over the whole range would join two short stalls into an
      # overload. `irate` is for a minute that holds no new scrape.
      - alert: HawserOverloaded
        expr: |
          sum without (reason) (
            hawser_dropped_datagrams_total{reason=~"overflowed|overloaded"} > hawser_dropped_datagrams_total offset 1m
              or irate(hawser_dropped_datagrams_total{reason=~"overflowed|overloaded"}[4m]) > 0
              or hawser_paused_messages_total > hawser_paused_messages_total offset 1m
              or irate(hawser_paused_messages_total[4m]) > 0
              or hawser_overloaded_seconds_total > hawser_overloaded_seconds_total offset 1m
              or irate(hawser_overloaded_seconds_total[4m]) > 0
              or hawser_relay_shed_batches_total > hawser_relay_shed_batches_total offset 1m
              or irate(hawser_relay_shed_batches_total[4m]) > 0
          )
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not keeping up with its datagrams"

      - alert: HawserHostLeftDraining
        expr: hawser_draining == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is draining, so it is no standby for any crane"

      - alert: HawserRelayLeftDraining
        expr: hawser_relay_draining == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has taken no connections for an hour"

      - alert: HawserTokenExpiring
        expr: hawser_token_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A token of {{ $labels.instance }} expires within 14 days, or has expired"

      # In a job that others share, a target is Hawser's if it has said so within a week.
      - alert: HawserNotAnswering
        expr: |
          up{job="hawser"} == 0 or ((up == 0 or changes(up[5m]) > 4) and on (job, instance) count_over_time(hawser_info[7d]))
            or resets(hawser_uptime_seconds[5m]) > 2
            or (max_over_time(hawser_uptime_seconds[4m]) < 60 and hawser_uptime_seconds offset 4m < 60)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is stopped, stuck or out of reach"
