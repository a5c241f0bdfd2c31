# Prometheus recording rules for each crane's service level, over all its centres. docs/monitoring.md explains them.
#
# They take each process's shares of its own seconds, and not seconds for each second. So they are exactly 1 while all is
# well, however the scrapes fall.

groups:
  - name: hawser-service-level
    interval: 4m
    rules:
      # The first of these that has a value holds. A process serves nobody while it does not answer, or does not list the crane.
      #
      # 1. The connection has started again since the last evaluation. It counted nothing while it was gone, so its seconds are
      #    measured against the clock. All that five minutes lack is charged to these four, and the time as a standby is left to the others.
      # 2. The increase from the very scrape at which the last evaluation ended, so that no second is skipped.
      # 3. One of those two scrapes is missing.
      # 4. The process has not answered for long.
      #
      # Several targets may have one `instance`: hosts of two centres, or one host before and after a change of its labels.
      - record: instance_peer_quality:hawser_crane_seconds:ratio4m
        expr: |
          (
            rate(hawser_crane_seconds_total{quality=~"good|bad"}[5m])
              / ignoring (quality) group_left () (sum without (quality) (rate(hawser_crane_seconds_total{quality!="standby"}[5m])) > 0)
              * ignoring (quality) group_left () clamp(
                (5 * sum without (quality) (rate(hawser_crane_seconds_total[5m])) - 1) / 4
                  - sum without (quality) (rate(hawser_crane_seconds_total{quality="standby"}[4m]) or 0 * hawser_crane_seconds_total),
                0, 1
              )
              and ignoring (quality) sum without (quality) (resets(hawser_crane_seconds_total[5m])) > 0
              and ignoring (quality) sum without (quality) (hawser_crane_seconds_total)
                < max without (quality) (timestamp(hawser_crane_seconds_total) - timestamp(hawser_crane_seconds_total offset 4m))
          )
          or (
            (
              (hawser_crane_seconds_total{quality=~"good|bad"} - hawser_crane_seconds_total offset 4m >= 0)
                / ignoring (quality) group_left () (sum without (quality) (hawser_crane_seconds_total - hawser_crane_seconds_total offset 4m) > 0)
              or rate(hawser_crane_seconds_total{quality=~"good|bad"}[5m])
                / ignoring (quality) group_left () (sum without (quality) (rate(hawser_crane_seconds_total[5m])) > 0)
            )
            * count_over_time(hawser_crane_seconds_total{quality=~"good|bad"}[4m:10s])
            / on (job, instance) group_left () count_over_time((group by (job, instance) (up))[4m:10s])
          )
          or (0 * last_over_time(instance_peer_quality:hawser_crane_seconds:ratio4m[10m]) and on (job, instance) up == 0)

      # A crane has one `id` at all its centres, and whichever has control serves it. Where several connections share a name,
      # as when cranes are scraped too and each calls its peer `centre`, that name gets the worst. A host of c538f867 gives no `id`.
      #
      # A crane that has had a level, and that no host lists, is out for as long as it is among the fleet's targets.
      - record: peer:hawser_crane_available:ratio4m
        expr: |
          clamp_max(min by (peer) (
            sum by (peer, id, role) (instance_peer_quality:hawser_crane_seconds:ratio4m{id!=""})
              + on (peer, role) group_left () sum by (peer, role) (instance_peer_quality:hawser_crane_seconds:ratio4m{id=""})
            or on (peer, role) sum by (peer, id, role) (instance_peer_quality:hawser_crane_seconds:ratio4m)
          ), 1)
          or (
            0 * (peer:hawser_crane_available:ratio4m or peer:hawser_crane_available:ratio30d)
              and on (peer) label_replace(up{group="cranes"}, "peer", "$1", "instance", "(.*)")
          )
      - record: peer:hawser_crane_good:ratio4m
        expr: |
          clamp_max(min by (peer) (
            sum by (peer, id, role) (instance_peer_quality:hawser_crane_seconds:ratio4m{quality="good",id!=""})
              + on (peer, role) group_left () sum by (peer, role) (instance_peer_quality:hawser_crane_seconds:ratio4m{quality="good",id=""})
            or on (peer, role) sum by (peer, id, role) (instance_peer_quality:hawser_crane_seconds:ratio4m{quality="good"})
          ), 1)
          or 0 * peer:hawser_crane_available:ratio4m

      - record: peer:hawser_crane_available:ratio30d
        expr: avg_over_time(peer:hawser_crane_available:ratio1h[30d])
      - record: peer:hawser_crane_good:ratio30d
        expr: avg_over_time(peer:hawser_crane_good:ratio1h[30d])

  # So a month of 4,000 cranes is three million samples.
  - name: hawser-service-level-hourly
    interval: 1h
    rules:
      - record: peer:hawser_crane_available:ratio1h
        expr: avg_over_time(peer:hawser_crane_available:ratio4m[1h])
      - record: peer:hawser_crane_good:ratio1h
        expr: avg_over_time(peer:hawser_crane_good:ratio4m[1h])
