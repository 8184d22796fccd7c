# Each incident at site c fires exactly one alert.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  # All its nodes are down.
  - interval: 10s
    input_series:
      - {series: 'up{job="mulberry", site="c", instance="c1"}', values: 0x20}
      - {series: 'up{job="mulberry", site="c", instance="c2"}', values: 0x20}
      - {series: 'up{job="mulberry", site="c", instance="c3"}', values: 0x20}
      - {series: 'mulberry_disconnected_shards{site="a", remote_site="c"}', values: 1x20}
      - {series: 'mulberry_disconnected_shards{site="b", remote_site="c"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, severity, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="MulberryShardWithoutLeader", severity="critical", site="c"}', value: 1}]
  # Two of its three nodes are down.
  - interval: 10s
    input_series:
      - {series: 'up{job="mulberry", site="c", instance="c1"}', values: 1x20}
      - {series: 'up{job="mulberry", site="c", instance="c2"}', values: 0x20}
      - {series: 'up{job="mulberry", site="c", instance="c3"}', values: 0x20}
      - {series: 'mulberry_groups{site="c"}', values: 2x20}
      - {series: 'mulberry_replica_leader{site="c", group="0"}', values: 0x20}
      - {series: 'mulberry_replica_leader{site="c", group="control"}', values: 0x20}
      - {series: 'mulberry_disconnected_shards{site="a", remote_site="c"}', values: 1x20}
      - {series: 'mulberry_disconnected_shards{site="b", remote_site="c"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, severity, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="MulberryShardWithoutLeader", severity="critical", site="c"}', value: 1}]
  # All its hosts have rebooted.
  - interval: 10s
    input_series:
      - {series: 'up{job="mulberry", site="c", instance="c1"}', values: 1x20}
      - {series: 'mulberry_groups{site="c"}', values: 2x20}
      - {series: 'mulberry_replica_leader{site="c", group="0"}', values: 0x20}
      - {series: 'mulberry_replica_leader{site="c", group="control"}', values: 0x20}
      - {series: 'mulberry_replica_caught_up{site="c", instance="c1", group="0"}', values: 0x20}
      - {series: 'mulberry_replica_awaiting_attestation{site="c", instance="c1", group="0"}', values: 1x20}
      - {series: 'mulberry_disconnected_shards{site="a", remote_site="c"}', values: 1x20}
      - {series: 'mulberry_disconnected_shards{site="b", remote_site="c"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, severity, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="MulberrySiteAwaitsAttestation", severity="critical", site="c"}', value: 1}]
    alert_rule_test:
      - alertname: MulberrySiteAwaitsAttestation
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, site: c}
            exp_annotations:
              summary: "Site c waits after a reboot or an upgrade. If its data directories are current, run: mulberry site attest c"
              description: >-
                Do not run it if a directory or a machine was restored from a backup or a snapshot, or if the nodes were removed
                from the site, because filled quantity could be sold again. Put the current directories back first, or retire the site.
  # One node is down.
  - interval: 10s
    input_series:
      - {series: 'up{job="mulberry", site="c", instance="c1"}', values: 1x20}
      - {series: 'up{job="mulberry", site="c", instance="c2"}', values: 1x20}
      - {series: 'up{job="mulberry", site="c", instance="c3"}', values: 0x20}
      - {series: 'mulberry_groups{site="c"}', values: 2x20}
      - {series: 'mulberry_replica_leader{site="c", group="0"}', values: 1x20}
      - {series: 'mulberry_replica_leader{site="c", group="control"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, severity, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="MulberryNodeDown", severity="warning", site="c"}', value: 1}]
  # It is cut off.
  - interval: 10s
    input_series:
      - {series: 'up{job="mulberry", site="c", instance="c1"}', values: 1x20}
      - {series: 'mulberry_groups{site="c"}', values: 2x20}
      - {series: 'mulberry_replica_leader{site="c", group="0"}', values: 1x20}
      - {series: 'mulberry_replica_leader{site="c", group="control"}', values: 1x20}
      - {series: 'mulberry_disconnected_shards{site="a", remote_site="c"}', values: 1x20}
      - {series: 'mulberry_disconnected_shards{site="b", remote_site="c"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, severity, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="MulberrySiteCutOff", severity="critical", site="c"}', value: 1}]
  # A heap is nearly full.
  - interval: 10s
    input_series:
      - {series: 'jvm_memory_pool_collection_used_bytes{job="mulberry", site="c", instance="c1", pool="ZGC Old Generation"}', values: 80x20}
      - {series: 'jvm_memory_max_bytes{job="mulberry", site="c", instance="c1", area="heap"}', values: 100x20}
    promql_expr_test:
      - expr: count by (alertname, severity, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="MulberryHeapNearlyFull", severity="critical", site="c"}', value: 1}]
  # The disks of two of a shard's three replicas hang.
  - interval: 10s
    input_series:
      - {series: 'mulberry_replica_caught_up{site="c", instance="c1", group="0"}', values: 1x20}
      - {series: 'mulberry_replica_caught_up{site="c", instance="c2", group="0"}', values: 1x20}
      - {series: 'mulberry_replica_caught_up{site="c", instance="c3", group="0"}', values: 1x20}
      - {series: 'mulberry_storage_fault{site="c", instance="c1", kind="disk_stalled"}', values: 1x20}
      - {series: 'mulberry_storage_fault{site="c", instance="c2", kind="disk_stalled"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, severity, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="MulberryDisksStalled", severity="critical", site="c"}', value: 1}]
  # One disk hangs.
  - interval: 10s
    input_series:
      - {series: 'mulberry_replica_caught_up{site="c", instance="c1", group="0"}', values: 1x20}
      - {series: 'mulberry_replica_caught_up{site="c", instance="c2", group="0"}', values: 1x20}
      - {series: 'mulberry_replica_caught_up{site="c", instance="c3", group="0"}', values: 1x20}
      - {series: 'mulberry_storage_fault{site="c", instance="c1", kind="disk_stalled"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, severity, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="MulberryStorageFault", severity="warning", site="c"}', value: 1}]
  # Its certificates have expired.
  - interval: 10s
    input_series:
      - {series: 'mulberry_certificate_expiry_timestamp_seconds{site="c", instance="c1"}', values: 60x20}
      - {series: 'mulberry_certificate_expiry_timestamp_seconds{site="c", instance="c2"}', values: 60x20}
    promql_expr_test:
      - expr: count by (alertname, severity, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="MulberryCertificateExpiryImminent", severity="critical", site="c"}', value: 1}]
  # Node c1 waits at its start, c2 is drained, and c3 starts within two minutes.
  - interval: 10s
    input_series:
      - {series: 'mulberry_ready{site="c", instance="c1"}', values: 0x30}
      - {series: 'mulberry_ready{site="c", instance="c2"}', values: 0x30}
      - {series: 'mulberry_draining{site="c", instance="c2"}', values: 1x30}
      - {series: 'mulberry_ready{site="c", instance="c3"}', values: 0x11 1x18}
    promql_expr_test:
      - expr: count by (alertname, severity, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="MulberryNodeNotReady", severity="warning", instance="c1"}', value: 1}]
