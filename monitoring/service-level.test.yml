# promtool test rules service-level.test.yml

rule_files: [service-level.yml]
evaluation_interval: 4m
group_eval_order: [hawser-service-level, hawser-service-level-hourly]

tests:
  # 1,000 minutes. The centre `west` is dead from minute 500 to 700, and its counters then start again.
  - interval: 1m
    input_series:
      - { series: 'up{job="hawser",instance="north"}', values: 1+0x1000 }
      - { series: 'up{job="hawser",instance="south"}', values: 1+0x1000 }
      - { series: 'up{job="hawser",instance="west"}', values: 1+0x500 0+0x199 1+0x299 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",peer="flawless",quality="good"}', values: 0+60x1000 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",peer="flawless",quality="good"}', values: 0+0x1000 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",peer="flawless",quality="standby"}', values: 0+60x1000 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",peer="handed-over",quality="good"}', values: 0+60x302 18120+0x697 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",peer="handed-over",quality="standby"}', values: 0+0x302 60+60x697 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",peer="handed-over",quality="good"}', values: 0+0x302 60+60x697 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",peer="handed-over",quality="standby"}', values: 0+60x302 18120+0x697 }
      # 100 minutes dead, and then 50 with losses.
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",peer="troubled",quality="good"}', values: 0+60x400 24000+0x149 24060+60x449 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",peer="troubled",quality="unavailable"}', values: 0+0x400 60+60x99 6000+0x499 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",peer="troubled",quality="bad"}', values: 0+0x500 60+60x49 3000+0x449 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="west",role="initiator",peer="orphaned",quality="good"}', values: 0+60x500 stale _x199 0+60x299 }
    promql_expr_test:
      - expr: round(100 * peer:hawser_crane_available:ratio30d)
        eval_time: 1000m
        exp_samples:
          - { labels: '{peer="flawless"}', value: 100 }
          - { labels: '{peer="handed-over"}', value: 100 }
          - { labels: '{peer="troubled"}', value: 90 }
          - { labels: '{peer="orphaned"}', value: 80 }
      - expr: round(100 * peer:hawser_crane_good:ratio30d)
        eval_time: 1000m
        exp_samples:
          - { labels: '{peer="flawless"}', value: 100 }
          - { labels: '{peer="handed-over"}', value: 100 }
          - { labels: '{peer="troubled"}', value: 85 }
          - { labels: '{peer="orphaned"}', value: 80 }
      - expr: count(peer:hawser_crane_good:ratio30d > 0.999999)
        eval_time: 1000m
        exp_samples:
          - { labels: "{}", value: 2 }

  # Scrapes a minute apart, half a minute before each evaluation. Each fault takes 24 s, between minutes 7.5 and 8.5.
  - interval: 30s
    input_series:
      - { series: 'up{job="hawser",instance="north"}', values: 1+0x40 }
      - { series: 'up{job="hawser",instance="crane-1"}', values: 1+0x40 }
      - { series: 'up{job="hawser",instance="crane-2"}', values: 1+0x40 }
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="3",peer="cut",quality="good"}'
        values: _ 30 _ 90 _ 150 _ 210 _ 270 _ 330 _ 390 _ 450 _ 486 _ 546 _ 606 _ 666 _ 726 _ 786 _ 846 _ 906
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="3",peer="cut",quality="unavailable"}'
        values: _ 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 24 _ 24 _ 24 _ 24 _ 24 _ 24 _ 24 _ 24
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="4",peer="restarted",quality="good"}'
        values: _ 30 _ 90 _ 150 _ 210 _ 270 _ 330 _ 390 _ 450 _ 36 _ 96 _ 156 _ 216 _ 276 _ 336 _ 396 _ 456
      # These two cranes are the initiators, and are scraped too. The second is cut off.
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="responder",id="1",peer="crane-1",quality="good"}', values: 0+30x40 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="responder",id="2",peer="crane-2",quality="good"}', values: 0+0x40 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="responder",id="2",peer="crane-2",quality="unavailable"}', values: 0+30x40 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="crane-1",role="initiator",id="1",peer="centre",quality="good"}', values: 0+30x40 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="crane-2",role="initiator",id="2",peer="centre",quality="good"}', values: 0+0x40 }
      - { series: 'hawser_crane_seconds_total{job="hawser",instance="crane-2",role="initiator",id="2",peer="centre",quality="unavailable"}', values: 0+30x40 }
    promql_expr_test:
      - expr: round(1000 * peer:hawser_crane_available:ratio4m)
        eval_time: 12m
        exp_samples:
          - { labels: '{peer="cut"}', value: 900 }
          - { labels: '{peer="restarted"}', value: 900 }
          - { labels: '{peer="crane-1"}', value: 1000 }
          - { labels: '{peer="crane-2"}', value: 0 }
          - { labels: '{peer="centre"}', value: 0 }
      - expr: count(peer:hawser_crane_available:ratio4m == 1)
        eval_time: 16m
        exp_samples:
          - { labels: "{}", value: 3 }

  # A quarter of the seconds are bad, and the connection starts again as in the last test.
  - interval: 30s
    input_series:
      - { series: 'up{job="hawser",instance="north"}', values: 1+0x40 }
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="4",peer="fading",quality="good"}'
        values: _ 22.5 _ 67.5 _ 112.5 _ 157.5 _ 202.5 _ 247.5 _ 292.5 _ 337.5 _ 27 _ 72 _ 117 _ 162
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="4",peer="fading",quality="bad"}'
        values: _ 7.5 _ 22.5 _ 37.5 _ 52.5 _ 67.5 _ 82.5 _ 97.5 _ 112.5 _ 9 _ 24 _ 39 _ 54
    promql_expr_test:
      - expr: round(1000 * peer:hawser_crane_available:ratio4m)
        eval_time: 12m
        exp_samples:
          - { labels: '{peer="fading"}', value: 900 }

  - name: A standby changes no crane's figure, whether it has no `id`, or restarts and then takes the crane.
    interval: 5s
    input_series:
      - { series: 'up{job="hawser",instance="north"}', values: 1+0x150 }
      - { series: 'up{job="hawser",instance="south"}', values: 1+0x150 }
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="1",peer="mixed",quality="good"}'
        values: 0+5x150
      - series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",peer="mixed",quality="good"}'
        values: 0+0x150
      - series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",peer="mixed",quality="standby"}'
        values: 0+5x150
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="2",peer="drained",quality="good"}'
        values: 0+5x108 540+0x41
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="2",peer="drained",quality="standby"}'
        values: 0+0x108 5+5x41
      - series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",id="2",peer="drained",quality="good"}'
        values: 0+0x108 5+5x41
      - series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",id="2",peer="drained",quality="standby"}'
        values: 0+5x104 5+5x3 20+0x41
    promql_expr_test:
      - expr: round(100 * peer:hawser_crane_good:ratio4m)
        eval_time: 12m
        exp_samples:
          - { labels: '{peer="mixed"}', value: 100 }
          - { labels: '{peer="drained"}', value: 100 }

  - name: A crane leaves one host's file, and enters another's two minutes later.
    interval: 5s
    input_series:
      - { series: 'up{job="hawser",instance="north"}', values: 1+0x150 }
      - { series: 'up{job="hawser",instance="south"}', values: 1+0x150 }
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="1",peer="moved",quality="good"}'
        values: 0+5x108 stale
      - series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",id="1",peer="moved",quality="good"}'
        values: _x133 5+5x17
    promql_expr_test:
      - expr: round(20 * peer:hawser_crane_available:ratio4m) / 20
        eval_time: 12m
        exp_samples:
          - { labels: '{peer="moved"}', value: 0.5 }

  - name: A new crane is listed from second 470. The time before that is no outage.
    interval: 5s
    input_series:
      - { series: 'up{job="hawser",instance="north"}', values: 1+0x150 }
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="1",peer="new",quality="good"}'
        values: _x94 0+5x56
    promql_expr_test:
      - expr: min_over_time(peer:hawser_crane_available:ratio4m[12m]) + min_over_time(peer:hawser_crane_good:ratio4m[12m])
        eval_time: 12m
        exp_samples:
          - { labels: '{peer="new"}', value: 2 }

  - name: Two targets have one name, since two centres have such a host, or since a label changes. Each crane is dead in minute 11.
    interval: 5s
    input_series:
      - { series: 'up{job="hawser",instance="twin",centre="north"}', values: 1+0x150 }
      - { series: 'up{job="hawser",instance="twin",centre="south"}', values: 1+0x150 }
      - { series: 'up{job="hawser",instance="mover",centre="north"}', values: 1+0x108 stale }
      - { series: 'up{job="hawser",instance="mover",centre="south"}', values: _x109 1+0x41 }
      - series: 'hawser_crane_seconds_total{job="hawser",instance="twin",centre="north",role="initiator",id="1",peer="of-twin",quality="good"}'
        values: 0+5x120 600+0x11 605+5x17
      - series: 'hawser_crane_seconds_total{job="hawser",instance="twin",centre="north",role="initiator",id="1",peer="of-twin",quality="unavailable"}'
        values: 0+0x120 5+5x11 60+0x17
      - series: 'hawser_crane_seconds_total{job="hawser",instance="mover",centre="north",role="initiator",id="2",peer="of-mover",quality="good"}'
        values: 0+5x108 stale
      - series: 'hawser_crane_seconds_total{job="hawser",instance="mover",centre="south",role="initiator",id="2",peer="of-mover",quality="good"}'
        values: _x109 545+5x11 600+0x11 605+5x17
      - series: 'hawser_crane_seconds_total{job="hawser",instance="mover",centre="south",role="initiator",id="2",peer="of-mover",quality="unavailable"}'
        values: _x109 0+0x11 5+5x11 60+0x17
    promql_expr_test:
      - expr: round(20 * peer:hawser_crane_available:ratio4m) / 20
        eval_time: 12m
        exp_samples:
          - { labels: '{peer="of-twin"}', value: 0.75 }
          - { labels: '{peer="of-mover"}', value: 0.75 }

  - name: After 100 minutes no host lists two cranes. The first stays in the fleet, and the second is retired. A third was never served.
    interval: 1m
    input_series:
      - { series: 'up{job="hawser",instance="north",group="centres"}', values: 1+0x400 }
      - { series: 'up{job="hawser",instance="crane-0001",group="cranes"}', values: 0+0x400 }
      - { series: 'up{job="hawser",instance="crane-0002",group="cranes"}', values: 0+0x100 stale }
      - { series: 'up{job="hawser",instance="crane-0003",group="cranes"}', values: 0+0x400 }
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",group="centres",role="initiator",id="1",peer="crane-0001",quality="good"}'
        values: 0+60x100 stale
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",group="centres",role="initiator",id="2",peer="crane-0002",quality="good"}'
        values: 0+60x100 stale
    promql_expr_test:
      - expr: round(4 * avg_over_time(peer:hawser_crane_available:ratio4m[400m])) / 4
        eval_time: 400m
        exp_samples:
          - { labels: '{peer="crane-0001"}', value: 0.25 }
          - { labels: '{peer="crane-0002"}', value: 1 }
      - expr: peer:hawser_crane_good:ratio4m + peer:hawser_crane_available:ratio4m
        eval_time: 400m
        exp_samples:
          - { labels: '{peer="crane-0001"}', value: 0 }

  - name: A host dies at second 547, and is back at 577. Its standby takes one crane after 2 s and one after 60 s, and a third has none.
    interval: 15s
    input_series:
      - { series: 'up{job="hawser",instance="north"}', values: 1+0x36 0 0 1+0x20 }
      - { series: 'up{job="hawser",instance="south"}', values: 1+0x59 }
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="1",peer="quick",quality="good"}'
        values: 0+15x36 stale _ 0+0x20
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="1",peer="quick",quality="standby"}'
        values: 0+0x36 stale _ 8+15x20
      - series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",id="1",peer="quick",quality="good"}'
        values: 0+0x36 6+15x22
      - series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",id="1",peer="quick",quality="standby"}'
        values: 0+15x36 549+0x22
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="2",peer="slow",quality="good"}'
        values: 0+15x36 stale _ 0+0x20
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="2",peer="slow",quality="standby"}'
        values: 0+0x36 stale _ 8+15x20
      - series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",id="2",peer="slow",quality="good"}'
        values: 0+0x40 8+15x18
      - series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",id="2",peer="slow",quality="standby"}'
        values: 0+15x40 607+0x18
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="3",peer="alone",quality="good"}'
        values: 0+15x36 stale _ 8+15x20
    promql_expr_test:
      - expr: round(240 * sum_over_time((1 - peer:hawser_crane_good:ratio4m)[11m:4m]), 0.5)
        eval_time: 14m
        exp_samples:
          - { labels: '{peer="quick"}', value: 1.5 }
          - { labels: '{peer="slow"}', value: 59.5 }
          - { labels: '{peer="alone"}', value: 30 }

  - name: A drain at second 555 costs nothing, although the two hosts are scraped half a minute apart.
    interval: 30s
    input_series:
      - { series: 'up{job="hawser",instance="north"}', values: 1+0x24 }
      - { series: 'up{job="hawser",instance="south"}', values: 1+0x24 }
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="1",peer="drained",quality="good"}'
        values: 0 _ 60 _ 120 _ 180 _ 240 _ 300 _ 360 _ 420 _ 480 _ 540 _ 555 _ 555 _ 555
      - series: 'hawser_crane_seconds_total{job="hawser",instance="north",role="initiator",id="1",peer="drained",quality="standby"}'
        values: 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 45 _ 105 _ 165
      - series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",id="1",peer="drained",quality="good"}'
        values: _ 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 15 _ 75 _ 135 _
      - series: 'hawser_crane_seconds_total{job="hawser",instance="south",role="initiator",id="1",peer="drained",quality="standby"}'
        values: _ 30 _ 90 _ 150 _ 210 _ 270 _ 330 _ 390 _ 450 _ 510 _ 555 _ 555 _ 555 _
    promql_expr_test:
      - expr: round(1000 * peer:hawser_crane_good:ratio4m)
        eval_time: 12m
        exp_samples:
          - { labels: '{peer="drained"}', value: 1000 }
