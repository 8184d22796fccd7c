# Prometheus alert rules. They expect the job name and the site label shown in monitoring.md.
groups:
  - name: mulberry
    rules:
      - alert: MulberryShardWithoutLeader
        expr: max by (site, group) (mulberry_replica_leader) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.group }} takes no requests at site {{ $labels.site }}. Run mulberry status."
      - alert: MulberryShardAwaitsOtherSites
        expr: max by (site) (mulberry_replica_awaiting_rollback_check) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} restarted and takes only cancels until the other sites answer."
      - alert: MulberryClockRejected
        expr: mulberry_clock_may_stamp == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} fails the clock check and stamps no events."
      - alert: MulberryDiskNearlyFull
        expr: mulberry_disk_nearly_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has disk space for cancels only."
      - alert: MulberryNodeDown
        expr: up{job="mulberry"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is down. A second failure at site {{ $labels.site }} can stop shards."
      - alert: MulberryReplicasBehind
        expr: min by (instance) (mulberry_replica_caught_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up. Do not stop another node of its site."
      - alert: MulberryPeerUnreachable
        expr: rate(mulberry_peer_messages_dropped_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach another node. Its log names the node."
      - alert: MulberryClockDrifting
        expr: abs(mulberry_clock_offset_seconds) + mulberry_clock_uncertainty_seconds > 0.4
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is close to the 500 ms limit."
      - alert: MulberryDiskFilling
        expr: predict_linear(mulberry_disk_usable_bytes[1h], 8 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 8 hours."
      - alert: MulberrySlowDisk
        expr: histogram_quantile(0.99, rate(mulberry_log_commit_seconds_bucket[5m])) > 0.002
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "fsync takes over 2 ms at p99 on {{ $labels.instance }}."
      - alert: MulberryLoopSaturated
        expr: histogram_quantile(0.99, rate(mulberry_loop_iteration_seconds_bucket[5m])) > 0.002
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Loop {{ $labels.loop }} is near its capacity. Add cores or nodes."
      - alert: MulberryClientsRefused
        expr: increase(mulberry_client_connections_refused_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is at its connection limit. Run mulberry doctor there."
      - alert: MulberryCertificateExpiring
        expr: mulberry_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 60 days. Run mulberry init."
