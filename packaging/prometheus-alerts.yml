# Example alerting rules. Each `runbook` names a section of docs/operations.md.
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
          max by (device) (1 - node_filesystem_avail_bytes{fstype="fuse.rollfs"}
          / node_filesystem_size_bytes{fstype="fuse.rollfs"}) > 0.95
        for: 5m
        labels: {severity: page}
        annotations: {runbook: The volume is full}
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
        annotations: {runbook: Install}
