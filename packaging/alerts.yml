# Starter alerts for Prometheus. They take each job to be one cluster. docs/manual/troubleshoot.md says what to do.
groups:
  - name: shoal
    rules:
      - alert: ShoalShardsNotServed
        expr: sum by (job) (shoal_node_shards_serving) < max by (job) (shoal_cluster_shards)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Part of the tree is unavailable, or a node is not being scraped. Run shoal status." }
      - alert: ShoalNoNodes
        # After a day only the alert itself remembers that the job is a cluster, and it does so while the job has targets.
        expr: >-
          (group by (job) (last_over_time(shoal_node_healthy[1d])) or group by (job) (last_over_time(ALERTS{alertname="ShoalNoNodes"}[1d])) and on (job) up)
          unless on (job) shoal_node_healthy == 1
          or on () absent(shoal_node_healthy == 1)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No node is healthy. Run shoal status with --bucket." }
      - alert: ShoalUnderReplicated
        expr: max by (job) (shoal_cluster_shards_under_replicated) > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Shards lack a copy in one of three zones. Run shoal status." }
      - alert: ShoalJournalNearlyFull
        expr: shoal_journal_fill_ratio > 0.8
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Writes are being slowed at {{ $labels.instance }}. Check the bucket." }
      - alert: ShoalNodeDown
        expr: max by (job, node, cure) (shoal_cluster_node_fault{fault="down"}) > 0
        for: 15s
        labels: { severity: ticket }
        annotations: { summary: "Node {{ $labels.node }} is down, because {{ $labels.cure }}." }
      - alert: ShoalNodeFaulty
        expr: max by (job, node, fault, cure) (shoal_cluster_node_fault{fault!="down"}) > 0
        labels: { severity: ticket }
        annotations: { summary: "Node {{ $labels.node }} is kept out of service, because {{ $labels.cure }}." }
      - alert: ShoalSlowWorker
        expr: max by (job, client) (shoal_lease_holder_suspended) > 0
        labels: { severity: ticket }
        annotations: { summary: "Worker {{ $labels.client }} is slow to confirm changes. Check it for swapping and lost packets, or shoal evict it." }
      - alert: ShoalDetours
        expr: sum by (job) (shoal_node_detours) > 0
        labels: { severity: ticket }
        annotations: { summary: "Workers cannot reach a node. Check the firewall, routes and MTU between those that shoal status names." }
      - alert: ShoalOutOfDescriptors
        expr: shoal_node_out_of_descriptors > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} turns workers away for want of file descriptors. Raise its LimitNOFILE." }
      - alert: ShoalFlushBehind
        expr: shoal_node_dirty_age_seconds > 600
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Writes at {{ $labels.instance }} are not reaching the bucket." }
      - alert: ShoalBucketTrouble
        expr: sum by (job) (rate(shoal_bucket_throttled_total[5m]) + rate(shoal_bucket_failed_total[5m])) > 1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The bucket throttles or fails more than one request a second." }
      - alert: ShoalBucketRefuses
        expr: max by (job) (shoal_bucket_failing) > 0
        labels: { severity: ticket }
        annotations: { summary: "Some requests to the bucket keep failing. shoal status gives the store's reason." }
      - alert: ShoalDamage
        # What a node finds as it starts is in its first sample, and shows as no increase.
        expr: >-
          increase(shoal_journal_damaged_total[1h]) + increase(shoal_cache_disk_errors_total[1h]) + increase(shoal_bucket_corrupt_total[1h]) > 0
          or shoal_journal_damaged_total + shoal_cache_disk_errors_total + shoal_bucket_corrupt_total > 0
          and on (job, instance) time() - process_start_time_seconds < 3600
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has met a bad checksum or a failing disk. Read its log." }
      - alert: ShoalQuotaNearlyFull
        expr: max by (job, project) (shoal_project_bytes / shoal_project_quota_bytes) >= 0.9 or max by (job, project) (shoal_project_files / shoal_project_quota_files) >= 0.9
        labels: { severity: ticket }
        annotations: { summary: "The project {{ $labels.project }} has used {{ $value | humanizePercentage }} of a quota. At the limit, its writes fail." }
      - alert: ShoalSnapshotLate
        expr: min by (job) (shoal_snapshot_due) == 1
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "A scheduled snapshot has not been taken. The planner's log says why." }
      - alert: ShoalBackupOld
        expr: time() - (max by (job) (shoal_backup_timestamp_seconds) > 0) > 36 * 3600
        labels: { severity: ticket }
        annotations: { summary: "The last backup is {{ $value | humanizeDuration }} old. Run shoal backup." }
      - alert: ShoalBackupMisdated
        expr: max by (job) (shoal_backup_timestamp_seconds) - time() > 300
        labels: { severity: ticket }
        annotations: { summary: "The last backup is dated in the future, so its age is not known. Check the nodes' calendars, and run shoal backup." }
      - alert: ShoalMountStalls
        expr: sum by (job) (rate(shoal_mount_call_seconds_count[5m]) - ignoring (le) rate(shoal_mount_call_seconds_bucket{le=~"4(.0)?"}[5m])) > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Calls on mounts keep taking over 4 s." }
      - alert: ShoalMountUnhealthy
        expr: shoal_mount_healthy == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "The mount at {{ $labels.instance }} cannot use the cluster." }
      - alert: ShoalMountDead
        expr: up == 0 and on (job, instance) (last_over_time(shoal_mount_healthy[1d]) or last_over_time(ALERTS{alertname="ShoalMountDead"}[1d]))
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The mount at {{ $labels.instance }} has exited, or its worker is down. Jobs there fail until it is mounted again." }
      - alert: ShoalMountCrashes
        expr: increase(shoal_mount_crashes_total[1h]) > 0
        labels: { severity: ticket }
        annotations: { summary: "The process that serves the mount at {{ $labels.instance }} died or stalled, and was replaced. Read its log." }
