# Prometheus recording rules for each crane's service level, over all its centres. docs/monitoring.md explains them.
#
# They take each process's shares of its own seconds, and not seconds for each second. So they are exactly 1 while all is
# well, however the scrapes fall.

groups:
  - name: hawser-service-level
    interval: 4m
    rules:
      # A process serves nobody while it does not answer.
      - record: instance_peer_quality:hawser_crane_seconds:ratio4m
        expr: |
          (
            rate(hawser_crane_seconds_total{role="initiator",quality=~"good|bad"}[4m])
              / ignoring (quality) group_left () (sum without (quality) (rate(hawser_crane_seconds_total{role="initiator"}[4m])) > 0)
              * on (job, instance) group_left () avg_over_time(up[4m])
          )
          or (0 * last_over_time(instance_peer_quality:hawser_crane_seconds:ratio4m[10m]) and on (job, instance) up == 0)

      - record: peer:hawser_crane_available:ratio4m
        expr: clamp_max(sum by (peer) (instance_peer_quality:hawser_crane_seconds:ratio4m), 1)
      - record: peer:hawser_crane_good:ratio4m
        expr: clamp_max(sum by (peer) (instance_peer_quality:hawser_crane_seconds:ratio4m{quality="good"}), 1)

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
