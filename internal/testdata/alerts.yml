rule_files: [../../packaging/alerts.yml]
tests:
  - name: one of two clusters dies
    interval: 1m
    input_series:
      - { series: 'shoal_node_healthy{job="farm",instance="a"}', values: 1 1 stale }
      - { series: 'shoal_node_healthy{job="drill",instance="b"}', values: 1x10 }
    alert_rule_test:
      - { eval_time: 1m, alertname: ShoalNoNodes }
      - eval_time: 5m
        alertname: ShoalNoNodes
        exp_alerts:
          - exp_labels: { severity: page, job: farm }
            exp_annotations: { summary: "No node is healthy. Run shoal status with --bucket." }
  - name: a node finds damage before its first scrape
    interval: 1m
    input_series:
      - { series: 'shoal_journal_damaged_total{job="farm",instance="a"}', values: 1x70 }
      - { series: 'shoal_cache_disk_errors_total{job="farm",instance="a"}', values: 0x70 }
      - { series: 'shoal_bucket_corrupt_total{job="farm",instance="a"}', values: 0x70 }
      - { series: 'process_start_time_seconds{job="farm",instance="a"}', values: 0x70 }
    alert_rule_test:
      - eval_time: 5m
        alertname: ShoalDamage
        exp_alerts:
          - exp_labels: { severity: ticket, job: farm, instance: a }
            exp_annotations: { summary: "a has met a bad checksum or a failing disk. Read its log." }
      - { eval_time: 65m, alertname: ShoalDamage }
