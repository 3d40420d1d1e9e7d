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
  - name: a dead cluster and a dead mount page until they are back, or are no longer scraped
    interval: 1m
    input_series:
      - { series: 'shoal_node_healthy{job="drill",instance="a"}', values: 1x1600 }
      - { series: 'shoal_node_healthy{job="farm",instance="b"}', values: 1 1 stale _x1520 1x90 }
      - { series: 'up{job="farm",instance="b"}', values: 1 1 0x1520 1x90 }
      - { series: 'shoal_node_healthy{job="retired",instance="c"}', values: 1 1 stale }
      - { series: 'up{job="retired",instance="c"}', values: 1 1 0x60 stale }
      - { series: 'shoal_mount_healthy{job="workers",instance="d"}', values: 1 1 stale _x1520 1x90 }
      - { series: 'up{job="workers",instance="d"}', values: 1 1 0x1520 1x90 }
    alert_rule_test:
      - eval_time: 25h
        alertname: ShoalNoNodes
        exp_alerts:
          - exp_labels: { severity: page, job: farm }
            exp_annotations: { summary: "No node is healthy. Run shoal status with --bucket." }
      - eval_time: 25h
        alertname: ShoalMountDead
        exp_alerts:
          - exp_labels: { severity: page, job: workers, instance: d }
            exp_annotations: { summary: "The mount at d has exited, or its worker is down. Jobs there fail until it is mounted again." }
      - { eval_time: 26h, alertname: ShoalNoNodes }
      - { eval_time: 26h, alertname: ShoalMountDead }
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
  - name: a backup is dated in the future until the next one
    interval: 1m
    input_series:
      - { series: 'shoal_backup_timestamp_seconds{job="farm",instance="a"}', values: 86400x10 600x10 }
    alert_rule_test:
      - eval_time: 5m
        alertname: ShoalBackupMisdated
        exp_alerts:
          - exp_labels: { severity: ticket, job: farm }
            exp_annotations: { summary: "The last backup is dated in the future, so its age is not known. Check the nodes' calendars, and run shoal backup." }
      - { eval_time: 15m, alertname: ShoalBackupMisdated }
