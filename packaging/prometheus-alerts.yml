# Example alerting rules. Each `runbook` names a page of the manual, or a section of
# docs/troubleshooting.md or docs/operations.md.
groups:
  - name: rollfs
    rules:
      - alert: RollfsDaemonDown
        expr: rollfs_up == 0
        for: 1m
        labels: {severity: page}
        annotations: {runbook: Calls fail}
      - alert: RollfsNodeNotServing
        expr: rollfs_serving == 0 or rollfs_lease_remaining_seconds == 0
        for: 1m
        labels: {severity: page}
        annotations: {runbook: Calls hang}
      - alert: RollfsRequestStalled
        expr: rollfs_oldest_request_seconds > 60
        labels: {severity: page}
        annotations: {runbook: Calls hang}
      - alert: RollfsRecoveryStalled
        expr: rollfs_pending_recoveries > 0 and rollfs_coordinator == 1
        for: 2m
        labels: {severity: page}
        annotations: {runbook: Calls hang}
      - alert: RollfsVolumeNearlyFull
        expr: >-
          rollfs_volume_used_bytes / rollfs_volume_max_bytes > 0.95 and rollfs_coordinator == 1
          or rollfs_volume_used_inodes / rollfs_volume_max_inodes > 0.95 and rollfs_coordinator == 1
        for: 5m
        labels: {severity: page}
        annotations: {runbook: The volume is full}
      - alert: RollfsOutOfSpace
        expr: increase(rollfs_no_space_errors_total[10m]) > 0
        labels: {severity: page}
        annotations: {runbook: The volume is full}
      - alert: RollfsQuotaNearlyFull
        expr: >-
          max by (mountpoint, type, name) (rollfs_quota_used_bytes / rollfs_quota_max_bytes) > 0.9
          or max by (mountpoint, type, name) (rollfs_quota_used_inodes / rollfs_quota_max_inodes) > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations: {runbook: The volume is full}
      - alert: RollfsQuotaExceeded
        expr: increase(rollfs_quota_errors_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {runbook: The volume is full}
      - alert: RollfsNodeDeadOrSlow
        expr: max by (mountpoint, kind) (rollfs_problems{kind=~"dead_node|slow_node|unreachable_node"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {runbook: A node was evicted}
      - alert: RollfsNodeOutdated
        expr: max by (mountpoint) (rollfs_problems{kind="outdated_node"}) > 0
        for: 1d
        labels: {severity: ticket}
        annotations: {runbook: docs/upgrades.md}
      - alert: RollfsDamagedFiles
        expr: rollfs_damaged_files > 0
        labels: {severity: ticket}
        annotations: {runbook: Damage}
      - alert: RollfsIoErrors
        expr: increase(rollfs_io_errors_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {runbook: Calls fail}
      - alert: RollfsNodeEvictedRepeatedly
        expr: increase(rollfs_rejoins_total[30m]) > 2
        labels: {severity: ticket}
        annotations: {runbook: A node was evicted}
      - alert: RollfsOldOrphan
        expr: rollfs_oldest_orphan_seconds > 24 * 3600
        labels: {severity: ticket}
        annotations: {runbook: The volume is full}
      - alert: RollfsMetricsOutdated
        expr: time() - node_textfile_mtime_seconds{file=~".*rollfs.prom"} > 300
        labels: {severity: ticket}
        annotations: {runbook: docs/monitoring.md}
