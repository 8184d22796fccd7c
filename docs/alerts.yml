# Prometheus alert rules. They expect the job name and the site label shown in monitoring.md.
# A critical alert means that a site has lost, or is about to lose, the ability to trade. Each fires once per site.
# Test them with: promtool test rules alerts-test.yml
groups:
  - name: mulberry
    rules:
      - alert: MulberrySiteAwaitsAttestation
        expr: max by (site) (mulberry_replica_awaiting_attestation) == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} waits after a reboot or an upgrade. If its data directories are current, run: mulberry site attest {{ $labels.site }}"
          description: >-
            Do not run it if a directory or a machine was restored from a backup or a snapshot, or if the nodes were removed
            from the site, because filled quantity could be sold again. Put the current directories back first, or retire the site.
      # The nodes are down, or some group has no leader.
      - alert: MulberryShardWithoutLeader
        expr: >-
          count by (site) (up{job="mulberry"}) unless on (site)
          (sum by (site) (max by (site, group) (mulberry_replica_leader)) == max by (site) (mulberry_groups))
          unless on (site) mulberry_replica_awaiting_attestation == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Shards of site {{ $labels.site }} take no requests. Run mulberry status."
      - alert: MulberryShardAwaitsOtherSites
        expr: max by (site) (mulberry_replica_awaiting_rollback_check) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} restarted and takes only cancels until the other sites answer."
      - alert: MulberryClockRejected
        expr: count by (site) (mulberry_clock_may_stamp == 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes of site {{ $labels.site }} fail the clock check and stamp no events."
      - alert: MulberryDiskNearlyFull
        expr: count by (site) (mulberry_disk_nearly_full == 1)
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes of site {{ $labels.site }} have disk space for cancels only."
      # Such a group keeps its leader, but commits nothing.
      - alert: MulberryDisksStalled
        expr: >-
          count by (site) (
            2 * count by (site, group) (mulberry_replica_caught_up and on (instance) mulberry_storage_fault{kind="disk_stalled"} == 1)
            >= count by (site, group) (mulberry_replica_caught_up))
          unless on (site) ALERTS{alertname=~"MulberryShardWithoutLeader|MulberrySiteAwaitsAttestation", alertstate="firing"}
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups of site {{ $labels.site }} lack a majority of working disks. Run mulberry status."
      - alert: MulberryCertificateExpiryImminent
        expr: >-
          count by (site) (mulberry_certificate_expiry_timestamp_seconds - time() < 86400)
          unless on (site) ALERTS{alertname=~"MulberryShardWithoutLeader|MulberrySiteAwaitsAttestation", alertstate="firing"}
        labels: {severity: critical}
        annotations:
          summary: "The certificates of {{ $value }} nodes of site {{ $labels.site }} have expired, or will within a day. Run mulberry init."
      - alert: MulberryStorageFault
        expr: mulberry_storage_fault == 1 unless on (site) ALERTS{alertname="MulberryDisksStalled", alertstate="firing"}
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has the storage fault {{ $labels.kind }}. mulberry status names the remedy."
      # Both other sites have lost it. The second term leaves a site that is down to the first rule.
      - alert: MulberrySiteCutOff
        expr: >-
          label_replace(
            count by (remote_site) (sum by (site, remote_site) (mulberry_disconnected_shards) > 0) == 2,
            "site", "$1", "remote_site", "(.*)")
          and on (site)
          (sum by (site) (max by (site, group) (mulberry_replica_leader)) == max by (site) (mulberry_groups))
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} runs but is cut off. Its fills are unconfirmed and its quota is stranded."
      # What survives a collection of the old generation is live data.
      - alert: MulberryHeapNearlyFull
        expr: >-
          max by (site) (jvm_memory_pool_collection_used_bytes{job="mulberry", pool=~".*(Old|Tenured).*"}
            / on (instance) group_left jvm_memory_max_bytes{job="mulberry", area="heap"}) > 0.75
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Live data fills over 75% of the heap of a node of site {{ $labels.site }}. Raise heap_mib."
      - alert: MulberryNodeDown
        expr: up{job="mulberry"} == 0 unless on (site) ALERTS{alertname=~"MulberryShardWithoutLeader|MulberrySiteAwaitsAttestation"}
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. A second failure at site {{ $labels.site }} can stop shards."
      # It answers scrapes, but waits at its start or has stalled. MulberryReplicasBehind covers a node that is catching up.
      - alert: MulberryNodeNotReady
        expr: >-
          mulberry_ready == 0
          unless on (instance) (mulberry_draining == 1 or mulberry_replica_caught_up == 0)
          unless on (site) ALERTS{alertname=~"MulberryShardWithoutLeader|MulberrySiteAwaitsAttestation"}
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready. Its /health/ready names the cause."
      - alert: MulberryRequestsRefused
        expr: sum by (site, reason) (rate(mulberry_refusals_total{reason=~"overloaded|unavailable"}[1m])) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} refuses requests as {{ $labels.reason }}."
      - alert: MulberrySlowFills
        expr: histogram_quantile(0.99, sum by (site, le) (rate(mulberry_fill_latency_seconds_bucket[5m]))) > 0.005
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Local fills take over 5 ms at p99 at site {{ $labels.site }}."
      - alert: MulberryReplicasBehind
        expr: min by (instance) (mulberry_replica_caught_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up. Do not stop another node of its site."
      - alert: MulberryPeerUnreachable
        expr: sum by (site) (rate(mulberry_peer_messages_dropped_total[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Nodes of site {{ $labels.site }} cannot reach another node. Their logs name it."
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
        expr: 86400 <= mulberry_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 60 days. Run mulberry init."
