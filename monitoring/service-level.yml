# Prometheus recording rules for each crane's service level, over all its centres. docs/monitoring.md explains them.
#
# They take each process's shares of its own seconds, and not seconds for each second. So they are exactly 1 while all is
# well, however the scrapes fall.

groups:
  - name: hawser-service-level
    interval: 4m
    rules:
      # Every five seconds, a process counts with its share between its last two scrapes. So all hosts lag alike, whenever each
      # is scraped, and their shares add up across a hand-over. That share is multiplied by the part of the interval in which it ran:
      #
      # 1. a half, if it has answered only one of the two scrapes;
      # 2. what it has counted since, if the connection has started again between them;
      # 3. all of it, if it lists the crane.
      #
      # The share is of a longer time if scrapes are closer than the steps, or if an idle connection has counted nothing between two.
      # The range is just under four minutes, so that no step counts twice.
      # Several targets may have one `instance`: hosts of two centres, or one host before and after a change of its labels.
      - record: instance_peer_quality:hawser_crane_seconds:ratio4m
        expr: |
          sum_over_time((
            (
              rate(hawser_crane_seconds_total{quality=~"good|bad"}[10s])
                / ignoring (quality) group_left () (sum without (quality) (rate(hawser_crane_seconds_total[10s])) > 0)
              or irate(hawser_crane_seconds_total{quality=~"good|bad"}[4m])
                / ignoring (quality) group_left () (sum without (quality) (irate(hawser_crane_seconds_total[4m])) > 0)
              or rate(hawser_crane_seconds_total{quality=~"good|bad"}[4m])
                / ignoring (quality) group_left () (sum without (quality) (rate(hawser_crane_seconds_total[4m])) > 0)
            )
            * ignoring (quality) group_left () (
              group without (quality) (last_over_time(hawser_crane_seconds_total{quality="good"}[4m])) / 2
                and ignoring (id, peer, role) idelta(up[4m]) != 0
              or clamp_max(sum without (quality) (irate(hawser_crane_seconds_total[4m])), 1)
                and min without (quality) (idelta(hawser_crane_seconds_total[4m])) < 0
                and ignoring (quality) hawser_crane_seconds_total{quality="good"}
              or group without (quality) (hawser_crane_seconds_total{quality="good"})
            )
          )[3m59s999ms:5s])
            / on (job, instance) group_left () count_over_time((group by (job, instance) (idelta(up[4m])))[3m59s999ms:5s])
          or (0 * last_over_time(instance_peer_quality:hawser_crane_seconds:ratio4m[10m]) and on (job, instance) up == 0)

      # A crane has one `id` at all its centres, and whichever has control serves it. Where several connections share a name,
      # as when cranes are scraped too and each calls its peer `centre`, that name gets the worst. A host of c538f867 gives no `id`.
      #
      # A new crane of an old host gets its level from its first whole interval.
      # A crane that has had one, and that no host lists, is out for as long as it is among the fleet's targets.
      - record: peer:hawser_crane_available:ratio4m
        expr: |
          clamp_max(min by (peer) (
            sum by (peer, id, role) (instance_peer_quality:hawser_crane_seconds:ratio4m{id!=""})
              + on (peer, role) group_left () sum by (peer, role) (instance_peer_quality:hawser_crane_seconds:ratio4m{id=""})
            or on (peer, role) sum by (peer, id, role) (instance_peer_quality:hawser_crane_seconds:ratio4m)
          ), 1)
            and on (peer) (
              peer:hawser_crane_available:ratio4m or peer:hawser_crane_available:ratio30d
                or last_over_time(hawser_crane_seconds_total{quality="good"}[4m] offset 4m)
                or (hawser_crane_seconds_total{quality="good"} unless on (job, instance) last_over_time(up[4m] offset 4m))
            )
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
            and on (peer) peer:hawser_crane_available:ratio4m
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
