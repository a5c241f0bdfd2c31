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
