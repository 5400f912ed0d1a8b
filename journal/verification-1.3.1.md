# Checks of 1.3.1

## The scripts of the bugs of 1.3.0

The testers' 148 original scripts ran once each on `f2b0ef37`, on saturated CPUs. [One fix](bugs/lost_lock_holder_uses_new_mount.md) was undone later.

| Result | Scripts |
|---|---|
| Right behavior | 139. One of them, `contended_exchange_gives_estale`, only missed its race and stays open |
| Still the bug | 7: `dead_node_keeps_robust_mutex`, `rejoining_node_refuses_new_owner`, `overlay_hard_link_estale`, `kills_fail_overwrites_on_full_volume`, `damaged_inode_refuses_truncating_open`, `disk_outage_beside_lost_node_gives_eio`, `consecutive_failures_exceed_stall_bound` |
| Failed set-up | 2: [`losing_node_keeps_ended_loss`](bugs/losing_node_keeps_ended_loss.md) and [`failed_ring_write_clears_loss_mark`](bugs/failed_ring_write_clears_loss_mark.md) need a first write that is deferred. Their adapted scenarios pass |

## An independent record

A tester (a model) checked 17 records of `e041bca3` against the promises: 3.68 million calls under 513 faults and upgrades, one of them with 329,000 calls on 64 nodes. Each `fsck` was clean, and no successful call lost data in a new way.
On 64 nodes, 11 renames stalled for 30 to 35 s across overlapping faults. The other violations were known issues, bugs of the old releases, and three new bugs:
[a refused zeroing](bugs/refused_zero_range_erases_data.md), [a retained directory](bugs/live_upgrade_keeps_orphans.md) and [a false `EDQUOT`](bugs/dead_nodes_scratch_file_gives_edquot.md).

## AddressSanitizer and UndefinedBehaviorSanitizer

These and the SAN scenarios ran for an hour beside builds and other tests that saturated the 32 cores.

The build had `ROLLFS_SANITIZERS=address,undefined` and `-O1 -g1`, with the tests at `-O0`. `log_path` collected the reports of all processes.
Tests and scenarios that were new since `ab16ce69` ran first. The rest was stopped for lack of time. The known issues, ThreadSanitizer and the fuzzers did not run.

There was no memory error, and [one overflow](bugs/endless_lease_overflows.md), which only tests can reach. It is fixed.

| Run | Commit | Passed | Other results |
|---|---|---|---|
| C++ tests, one instance of each first | `e041bca3` | 2,610 of about 3,900 | 48 were stopped at a timeout, of 300 s at first and of 45 s later, without a report. 4 skipped themselves. Five failed, of which four count as passed after their fixes. Two more started during a relink, and passed when repeated |
| Regression and limit scenarios | `e041bca3` | 439 of 754 | Three failed |
| Those that had changed since, and further ones | `2c27fc45` | 63 | None |
| The same | `fedccd35` | 35 | `failed_repair_frees_owned_blocks` was stopped after 405 s, with a busy daemon and no report |

In the last quarter of their run, the C++ tests that start `rollfs` used that of a later commit.

| Failure | Cause |
|---|---|
| Three tests of `fuse_test` | The overflow |
| `DropsThePagesBehindAnUnansweredRead` | The test's blocked page fault stopped `mmap` and `munmap` in its own process. The watchdog's abort then gave the "stack overflow" [seen for 1.3](sanitizers-1.3.md#threadsanitizer). The load now runs in a child |
| `RefusesRelease120ButServesBesideOneThatWasAdmitted` | A race of the test: a view that ended a probation came between its two reads of the epoch. It now waits for that view |
| `export_memory_leak` | The sanitizer's quarantine. It grows by 95 MiB with it, and by 3 MiB without |
| `soft_size_limits_are_raised` | The sanitizer cannot start with an address space of 4 GiB |
| `fallocates_after_truncations_stall` | 45 s against a limit of 30 s. Counted as slowness, and not traced |

## SAN scenarios

`scripts/san-test.sh`, on Debian's Linux 6.1 in software emulation, without sanitizers. `nfs`, `fuse-test`, `tgt` and `nvmet` did not run.

| Scenario | Commit | Result |
|---|---|---|
| `late-data`, `late-path`, `late-home`, `slow-write`, `slow-election`, `stale-key`, `failed-path`, `offline`, `cloned-host`, `volatile-cache` | `e041bca3` | Passed, one run each |
| `iscsi` | `e041bca3`, `28ee343f` | **Two runs failed** with "the target rejected no write" |
| `multipath` | `e041bca3`, `28ee343f` | **Two runs failed:** the first recovery exceeded the script's 10 s. It took 22 s in one, and had not ended after 22 s in the other |
| `iscsi-4k` | `28ee343f` | **Failed** at the same timeout |
| `iscsi`, a third run | `28ee343f` | Passed both pauses and the live upgrade. **Failed** in the history: no wrong result, but 7 calls of 31 to 41 s, six of them on the upgraded node just after its upgrade. Not traced |
| `multipath`, a third run | `28ee343f` | Passed the path failure and both pauses. **Failed** in the live upgrade, whose pause of 10.9 s evicted the node |

**The script's check of a rejected write depends on a race.** Since `866f4d34`, a node that has been silent reads the keys before it writes, so only a write that it had
already issued is rejected. In both failed runs, the resumed node found its key removed, and rejoined. The third runs used a copy of the script that accepts this too,
but the target rejected a write in all four of their pauses. That check is weaker, so the script itself is unchanged.

The timeouts are attributed to starved guests, whose healthy nodes also lost their leases, and took up to 17 s for a mount. No run on an idle machine has confirmed that.
