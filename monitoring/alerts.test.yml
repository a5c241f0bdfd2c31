# promtool test rules monitoring/alerts.test.yml
#
# A check with no `exp_alerts` says that the alert does not fire.

rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: A miss fires at once, and names only the streams that missed there
    interval: 15s
    input_series:
      - series: 'hawser_troubled_streams{instance="north", trouble="deadline_missed"}'
        values: 0 0 2 2 0
      - series: 'hawser_stream_trouble{instance="north", peer="crane-2", stream="video", trouble="deadline_missed"}'
        values: _ _ 1 1 stale
      - series: 'hawser_stream_trouble{instance="north", peer="crane-1", stream="video", trouble="deadline_missed"}'
        values: _ _ 1 1 stale
      - series: 'hawser_stream_trouble{instance="north", peer="crane-3", stream="video", trouble="down"}'
        values: 1x4
      - series: 'hawser_stream_trouble{instance="south", peer="crane-4", stream="video", trouble="deadline_missed"}'
        values: 1x4
    alert_rule_test:
      - { eval_time: 15s, alertname: HawserDeadlineMissed }
      - eval_time: 30s
        alertname: HawserDeadlineMissed
        exp_alerts:
          - exp_labels: { instance: north, trouble: deadline_missed, severity: critical }
            exp_annotations:
              summary: Over 0.1% of messages missed the deadline, on 2 of the streams of north
              streams: "Among them: crane-1/video crane-2/video"
      - { eval_time: 1m, alertname: HawserDeadlineMissed }

  - name: A restart is not a stream down
    interval: 15s
    input_series:
      - series: 'hawser_troubled_streams{instance="north", trouble="down"}'
        values: 0 9 0 1 1 1
      - series: 'hawser_stream_trouble{instance="north", peer="crane-3", stream="video", trouble="down"}'
        values: 1x5
    alert_rule_test:
      - { eval_time: 15s, alertname: HawserStreamDown }
      - { eval_time: 1m, alertname: HawserStreamDown }
      - eval_time: 75s
        alertname: HawserStreamDown
        exp_alerts:
          - exp_labels: { instance: north, trouble: down, severity: critical }
            exp_annotations:
              summary: Nothing gets through, on 1 of the streams of north
              streams: "Among them: crane-3/video"

  - name: A firewall before an application is noticed, although no message counts as missed
    interval: 15s
    input_series:
      - series: 'hawser_troubled_streams{instance="north", trouble="gateway_unreachable"}'
        values: 0 1 1 1
      - series: 'hawser_stream_trouble{instance="north", peer="crane-3", stream="video", trouble="gateway_unreachable"}'
        values: 1x3
    alert_rule_test:
      - { eval_time: 30s, alertname: HawserApplicationUnreachable }
      - eval_time: 45s
        alertname: HawserApplicationUnreachable
        exp_alerts:
          - exp_labels: { instance: north, trouble: gateway_unreachable, severity: critical }
            exp_annotations:
              summary: Messages do not reach the application, on 1 of the streams of north
              streams: "Among them: crane-3/video"

  - name: A camera that has gone silent is named at once
    interval: 15s
    input_series:
      - series: 'hawser_troubled_streams{instance="north", trouble="silent"}'
        values: 0 1
      - series: 'hawser_stream_trouble{instance="north", peer="crane-3", stream="video", trouble="silent"}'
        values: _ 1
    alert_rule_test:
      - { eval_time: 0s, alertname: HawserStreamSilent }
      - eval_time: 15s
        alertname: HawserStreamSilent
        exp_alerts:
          - exp_labels: { instance: north, trouble: silent, severity: critical }
            exp_annotations:
              summary: The application sends nothing, on 1 of the streams of north
              streams: "Among them: crane-3/video"

  - name: A desk that gets nothing of its crane is critical, and one that only cannot be given a crane is a warning
    interval: 15s
    input_series:
      - series: 'hawser_troubled_streams{instance="north", trouble="desk_gets_nothing"}'
        values: 0 1+0x3 0
      - series: 'hawser_stream_trouble{instance="north", peer="crane-3", stream="video", trouble="desk_gets_nothing"}'
        values: _ 1+0x3 stale
      - series: 'hawser_unheard_unused_peers{instance="desk-1"}'
        values: 0 1+0x30
    alert_rule_test:
      - { eval_time: 30s, alertname: HawserDeskGetsNothing }
      - eval_time: 45s
        alertname: HawserDeskGetsNothing
        exp_alerts:
          - exp_labels: { instance: north, trouble: desk_gets_nothing, severity: critical }
            exp_annotations:
              summary: A desk gets nothing of its crane, for 1 of the streams of north
              streams: "Among them: crane-3/video"
      - { eval_time: 5m, alertname: HawserDeskOutOfReach }
      - eval_time: 6m
        alertname: HawserDeskOutOfReach
        exp_alerts:
          - exp_labels: { instance: desk-1, severity: warning }
            exp_annotations:
              summary: desk-1 does not hear 1 of its desks or hosts

  - name: An encoder gets half a minute to come down to its target rate
    interval: 15s
    input_series:
      - series: 'hawser_troubled_streams{instance="crane-1", trouble="over_target"}'
        values: 1 1 0 1 1 1
      - series: 'hawser_stream_trouble{instance="crane-1", peer="centre", stream="video", trouble="over_target"}'
        values: 1x5
    alert_rule_test:
      - { eval_time: 1m, alertname: HawserRemainingPathsTooSlow }
      - eval_time: 75s
        alertname: HawserRemainingPathsTooSlow
        exp_alerts:
          - exp_labels: { instance: crane-1, trouble: over_target, severity: warning }
            exp_annotations:
              summary: The remaining paths could not carry 1 of the streams of crane-1
              streams: "Among them: centre/video"

  - name: A fade is not exposure, but a cut is
    interval: 15s
    input_series:
      - series: 'hawser_troubled_streams{instance="north", trouble="exposed"}'
        values: 0 3 0 250 250 250 0
      - series: 'hawser_troubled_streams{instance="north", trouble="degraded"}'
        values: 250x6
      - series: 'hawser_stream_trouble{instance="north", peer="crane-1", stream="video", trouble="exposed"}'
        values: 1x6
    alert_rule_test:
      - { eval_time: 1m, alertname: HawserOneCutFromFailure }
      - eval_time: 75s
        alertname: HawserOneCutFromFailure
        exp_alerts:
          - exp_labels: { instance: north, trouble: exposed, severity: warning }
            exp_annotations:
              summary: One more cut would break the promise, for 250 of the streams of north
              streams: "Among them: crane-1/video"
      - { eval_time: 90s, alertname: HawserOneCutFromFailure }

  - name: Paths that share an interface fire after half a minute
    interval: 15s
    input_series:
      - series: 'hawser_troubled_streams{instance="crane-1", trouble="shared_interface"}'
        values: 2x3
      - series: 'hawser_stream_trouble{instance="crane-1", peer="centre", stream="video", trouble="shared_interface"}'
        values: 1x3
    alert_rule_test:
      - { eval_time: 15s, alertname: HawserPathsShareAnInterface }
      - eval_time: 30s
        alertname: HawserPathsShareAnInterface
        exp_alerts:
          - exp_labels: { instance: crane-1, trouble: shared_interface, severity: warning }
            exp_annotations:
              summary: Several paths leave crane-1 by one interface, for 2 of its streams
              streams: "Among them: centre/video"

  - name: A false clock claim fires at once
    interval: 15s
    input_series:
      - series: 'hawser_troubled_streams{instance="north", trouble="clock_claim"}'
        values: 0 1
      - series: 'hawser_stream_trouble{instance="north", peer="crane-1", stream="video", trouble="clock_claim"}'
        values: _ 1
    alert_rule_test:
      - { eval_time: 0s, alertname: HawserClockClaimContradicted }
      - eval_time: 15s
        alertname: HawserClockClaimContradicted
        exp_alerts:
          - exp_labels: { instance: north, trouble: clock_claim, severity: warning }
            exp_annotations:
              summary: A min_delay or a clock_error has proved false, for 1 of the streams of north
              streams: "Among them: crane-1/video"

  - name: A path is down for many peers, not for one
    interval: 15s
    input_series:
      - series: 'hawser_path_peers{instance="north", direction="receive", path="fibre", state="active"}'
        values: 100 50x5
      - series: 'hawser_path_peers{instance="north", direction="receive", path="fibre", state="down"}'
        values: 0 50x5
      - series: 'hawser_path_peers{instance="north", direction="receive", path="5g", state="active"}'
        values: 99x6
      - series: 'hawser_path_peers{instance="north", direction="receive", path="5g", state="down"}'
        values: 1x6
    alert_rule_test:
      - { eval_time: 1m, alertname: HawserPathDown }
      - eval_time: 75s
        alertname: HawserPathDown
        exp_alerts:
          - exp_labels: { instance: north, direction: receive, path: fibre, severity: warning }
            exp_annotations:
              summary: fibre cannot receive for 50% of the peers of north

  - name: One lie is enough, and is remembered for ten minutes
    interval: 15s
    input_series:
      - series: 'hawser_path_quarantines_total{instance="north", path="5g"}'
        values: 0 0 1x60
      - series: 'hawser_peer_path_quarantines_total{instance="north", peer="crane-7"}'
        values: 0 0 1x60
      - series: 'hawser_peer_path_quarantines_total{instance="north", peer="crane-8"}'
        values: 0x60
    alert_rule_test:
      - { eval_time: 15s, alertname: HawserRelayQuarantined }
      - eval_time: 30s
        alertname: HawserRelayQuarantined
        exp_alerts:
          - exp_labels: { instance: north, path: 5g, severity: critical }
            exp_annotations:
              summary: A relay of 5g has sent false equations to north
              peers: "Among them: crane-7"
      - { eval_time: 11m, alertname: HawserRelayQuarantined }

  - name: A path that drops one stream is named, with its peers
    interval: 15s
    input_series:
      - series: 'hawser_path_dropped_streams_total{instance="north", path="fibre"}'
        values: 0 0 1x60
      - series: 'hawser_peer_path_dropped_streams_total{instance="north", peer="crane-7"}'
        values: 0 0 1x60
    alert_rule_test:
      - { eval_time: 15s, alertname: HawserStreamDropped }
      - eval_time: 30s
        alertname: HawserStreamDropped
        exp_alerts:
          - exp_labels: { instance: north, path: fibre, severity: warning }
            exp_annotations:
              summary: fibre drops one stream of north, and passes the others
              peers: "Among them: crane-7"
      - { eval_time: 11m, alertname: HawserStreamDropped }

  - name: A relay that was left as sick is reported
    interval: 15s
    input_series:
      - series: 'hawser_path_sick_relays_total{instance="north", path="5g"}'
        values: 0 0 1x60
    alert_rule_test:
      - { eval_time: 15s, alertname: HawserRelaySick }
      - eval_time: 30s
        alertname: HawserRelaySick
        exp_alerts:
          - exp_labels: { instance: north, path: 5g, severity: warning }
            exp_annotations:
              summary: north has left a slow or lossy relay of 5g

  - name: Overload lasts, unlike a hiccup, and is not a flood of junk
    interval: 15s
    input_series:
      - series: 'hawser_dropped_datagrams_total{instance="north", reason="overflowed"}'
        values: 0+10x20
      - series: 'hawser_dropped_datagrams_total{instance="hiccup", reason="overflowed"}'
        values: 0 0 500x18
      - series: 'hawser_dropped_datagrams_total{instance="flooded", reason="forged"}'
        values: 0+9000x20
      - series: 'hawser_overloaded_seconds_total{instance="starved"}'
        values: 0+15x20
      - series: 'hawser_overloaded_seconds_total{instance="hiccup"}'
        values: 0 0 1x18
      - series: 'hawser_paused_messages_total{instance="south"}'
        values: 0+9000x20
      - series: 'hawser_relay_shed_batches_total{instance="fibre-1"}'
        values: 0+5x20
    alert_rule_test:
      - { eval_time: 3m, alertname: HawserOverloaded }
      - eval_time: 4m
        alertname: HawserOverloaded
        exp_alerts:
          - exp_labels: { instance: north, severity: warning }
            exp_annotations:
              summary: north is not keeping up with its datagrams
          - exp_labels: { instance: south, severity: warning }
            exp_annotations:
              summary: south is not keeping up with its datagrams
          - exp_labels: { instance: starved, severity: warning }
            exp_annotations:
              summary: starved is not keeping up with its datagrams
          - exp_labels: { instance: fibre-1, severity: warning }
            exp_annotations:
              summary: fibre-1 is not keeping up with its datagrams

  - name: A host is left draining, and another is restarted after its drain
    interval: 1m
    input_series:
      - series: 'hawser_draining{instance="north-1"}'
        values: 1x10
      - series: 'hawser_draining{instance="north-2"}'
        values: 1x2 0x8
    alert_rule_test:
      - { eval_time: 4m, alertname: HawserHostLeftDraining }
      - eval_time: 6m
        alertname: HawserHostLeftDraining
        exp_alerts:
          - exp_labels: { instance: north-1, severity: warning }
            exp_annotations:
              summary: north-1 is draining, so it is no standby for any crane

  - name: A drained relay is forgotten after an hour
    interval: 1m
    input_series:
      - series: 'hawser_relay_draining{instance="fibre-1"}'
        values: 1x70
      - series: 'hawser_relay_draining{instance="fibre-2"}'
        values: 0x70
    alert_rule_test:
      - { eval_time: 59m, alertname: HawserRelayLeftDraining }
      - eval_time: 61m
        alertname: HawserRelayLeftDraining
        exp_alerts:
          - exp_labels: { instance: fibre-1, severity: warning }
            exp_annotations:
              summary: fibre-1 has taken no connections for an hour

  - name: A token that expires 14 days and 40 seconds from the start
    interval: 15s
    input_series:
      - series: 'hawser_token_expiry_timestamp_seconds{instance="north"}'
        values: 1209640x4
    alert_rule_test:
      - { eval_time: 30s, alertname: HawserTokenExpiring }
      - eval_time: 45s
        alertname: HawserTokenExpiring
        exp_alerts:
          - exp_labels: { instance: north, severity: warning }
            exp_annotations:
              summary: A token of north expires within 14 days, or has expired

  - name: Only Hawser is watched
    interval: 15s
    input_series:
      - series: 'up{job="hawser", instance="north"}'
        values: 1 0 0 0
      - series: 'up{job="node", instance="north"}'
        values: 0x3
    alert_rule_test:
      - { eval_time: 30s, alertname: HawserNotAnswering }
      - eval_time: 45s
        alertname: HawserNotAnswering
        exp_alerts:
          - exp_labels: { job: hawser, instance: north, severity: critical }
            exp_annotations:
              summary: north is stopped, stuck or out of reach

  - name: Scrapes that are a minute apart, in a job that others share
    interval: 1m
    input_series:
      - series: 'hawser_dropped_datagrams_total{job="pods", instance="fibre-1", reason="overflowed"}'
        values: 0+9000x10
      - series: 'hawser_info{job="pods", instance="fibre-2", kind="relay"}'
        values: 1 1 stale
      - series: 'up{job="pods", instance="fibre-2"}'
        values: 1 1 0x8
      - series: 'up{job="pods", instance="database"}'
        values: 0x10
    alert_rule_test:
      - eval_time: 10m
        alertname: HawserOverloaded
        exp_alerts:
          - exp_labels: { job: pods, instance: fibre-1, severity: warning }
            exp_annotations:
              summary: fibre-1 is not keeping up with its datagrams
      - eval_time: 10m
        alertname: HawserNotAnswering
        exp_alerts:
          - exp_labels: { job: pods, instance: fibre-2, severity: critical }
            exp_annotations:
              summary: fibre-2 is stopped, stuck or out of reach

  - name: Two short stalls are no overload
    interval: 15s
    input_series:
      - series: 'hawser_dropped_datagrams_total{instance="north", reason="overflowed"}'
        values: 0 0 1x11 2x26
    alert_rule_test:
      - { eval_time: 4m, alertname: HawserOverloaded }
      - { eval_time: 6m, alertname: HawserOverloaded }
      - { eval_time: 7m, alertname: HawserOverloaded }

  - name: A fault that keeps coming back fires, though it never lasts
    interval: 15s
    input_series:
      - series: 'up{job="hawser", instance="fibre-1"}'
        values: 1 0 1 0 0 1 0 1 0 0 1 0 1 0 0 1 1
      - series: 'hawser_info{job="hawser", instance="fibre-1"}'
        values: "1"
      - series: 'hawser_troubled_streams{instance="north", trouble="exposed"}'
        values: 0 2 0 2 2 0 2 0 2 2 0 2 0 2 2 0 0
      - series: 'hawser_troubled_streams{instance="north", trouble="over_target"}'
        values: 0 2 0 2 2 0 2 0 2 2 0 2 0 2 2 0 0
      - series: 'hawser_path_peers{instance="north", path="5g", direction="send", state="down"}'
        values: 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1
      - series: 'hawser_path_peers{instance="north", path="5g", direction="send", state="active"}'
        values: 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="HawserNotAnswering"}', value: 1 }
          - { labels: '{alertname="HawserOneCutFromFailure"}', value: 1 }
          - { labels: '{alertname="HawserRemainingPathsTooSlow"}', value: 1 }
          - { labels: '{alertname="HawserPathDown"}', value: 1 }

  - name: Loops of crashes that no scrape falls into, and a single restart
    interval: 15s
    input_series:
      - { series: 'hawser_uptime_seconds{job="hawser", instance="slow"}', values: 5+15x3 5+15x3 5+15x3 5+15x3 5+15x3 }
      - { series: 'hawser_uptime_seconds{job="hawser", instance="in-step"}', values: 3x19 }
      - { series: 'hawser_uptime_seconds{job="hawser", instance="upgraded"}', values: 900+15x9 0+15x9 }
      - { series: 'hawser_uptime_seconds{job="hawser", instance="new"}', values: _x15 0+15x4 }
    promql_expr_test:
      - expr: count by (instance) (last_over_time(ALERTS{alertname="HawserNotAnswering", alertstate="firing"}[5m]))
        eval_time: 4m45s
        exp_samples:
          - { labels: '{instance="slow"}', value: 1 }
          - { labels: '{instance="in-step"}', value: 1 }
