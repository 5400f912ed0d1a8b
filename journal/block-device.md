# The block device backend

The stand-in gives every process its own initiator and implements the standard exactly. A real device
has one registration per host and path, a kernel in between, and a target with defects. The sources read
were Linux 6.1.197 and 6.12 (`sd.c`, `dm.c`, `block/fops.c`, `nvme/host/pr.c`, `target_core_pr.c`,
`target_core_tmr.c`), a recent `nvme/target/pr.c` and SPDK. The texts of SPC and NVMe were not available,
so the encodings were checked against those sources and against the targets.

## Reservation commands: passthrough, not IOC_PR

| Problem of the `IOC_PR_*` ioctls | Source |
|---|---|
| No way to read the keys or the holder before patches of December 2025; neither 6.1 nor 6.12 has `IOC_PR_READ_KEYS` | `pr.h` |
| On a multipath map, registration fails if one path is down, and its rollback unregisters the others, which releases a reservation that the host holds | `dm_pr_register` |
| 6.1 returns the raw SCSI result and does not retry a unit attention | `sd_pr_command` |
| No way to ask whether persistence is active | |

Passthrough was needed for the reads anyway, so everything uses it: one code path on all kernels.

## The host lock

A lock file would be per mount namespace, and is released when a killed process closes its files, while
its writes (then through io_uring, now [AIO](enterprise-linux.md)) are still in flight. The `O_EXCL` claim belongs to the open file, which each request
references. In a guest with the portal blocked, the claim outlived the killed process and ended when the
write completed. It also excludes the single paths of a map, and passes to a successor as a descriptor.
It is taken at the first write, since a successor must read while its predecessor holds it.

A new key replaces the old key of the host and inherits its reservation. The first mount after `mkfs`
would therefore wait 5 s for an unknown holder, itself. Admission now skips that after a clean shutdown.

## Volatile writes

The kernel retries after the unit attention of a power cycle, so `flush()` cannot report lost writes.
Every write has FUA instead. No caller used volatile writes, so this costs nothing.

## Paths that appear later

The first version treated every conflict as a fence and let the node rejoin. That is safe, but a second
iSCSI session that logs in a second after the mount is ordinary, and a rejoin loses unlinked files.
Registering the path on sight can undo a preemption. The chosen order is: stop all commands, register,
then confirm the key on an old path. That is wrong if both paths share one registration, as in NVMe, so a
temporary key first proves that they do not. `NewPathTest` preempts before each command in turn.

The first guest test of this saw no conflict at all: LIO keeps its write permission per initiator name
and portal group, not per session. The test now uses two groups.

## Two defects of LIO

The history check passed on LIO with plain PREEMPT AND ABORT. Reading why the test above saw no conflict
turned up `cmd->pr_res_key = dev->dev_pr_res_holder->pr_res_key`: every command carries the key of the
holder. Experiments with `sg_persist` on Linux 6.1, with dm-delay under the LUN:

| Victim | Writes in progress | Result |
|---|---|---|
| Not the holder | Victim's, 8 s | Returns in 0.04 s, and **the write lands afterward** |
| The holder | Victim's, 8 s | Waits 6.6 s for it |
| The holder | Victim's and a third host's, 2.5 s | Waits 2.1 s; the third host repeats its write |
| The holder | Also the preemptor's own | **The session hangs**, and cannot log in again |
| The holder preempts itself | Also its own | The same hang |
| The holder preempts itself | Only those of other hosts, 2.5 s | Waits 1.9 s; all keys stay |

The first two rows repeat on Linux 7.3. The first corrupts a volume when the backing store is slow, and the fourth hangs any takeover under
load. The earlier runs had paused the coordinator only while idle. Options:

- Refuse LIO: it is the only SCSI target that can be tested here.
- A LUN reset after the preemption: it runs the same drain, and was not tried.
- Preempt while no own command runs, then preempt the own key. Chosen.

With a write of 10 s, `slow-write` fails on the binary without this (the replay starts first) and passes
with it; the coordinator's lease lapses meanwhile. Because of that stall, and because every eviction
makes all nodes repeat their running commands, other vendors get the plain command.

## NVMe targets

nvmet has reservations since Linux 6.13 but no persistence, and its source returns success without effect
when the holder preempts another key. An option to accept volatile reservations was therefore dropped.
SPDK 23.01 reports every capability and rejects preempt-and-abort, which the probe at registration (the
preemption of an unused key) caught. SPDK 26.01 implements it. Both were built without ISA-L against
Debian's DPDK 22.11.11, with their check of its patch level relaxed.

## The guests

Software emulation, 6 cores of a loaded machine. The HPET gives all guests one clock rate, chrony removes
the offset, and the script verifies it against the 10 ms that the history check allows. With one emulation
thread per processor, QEMU 7.2 crashed one Linux 7.3 guest during its boot, so the default is one per guest.

One run of each, with 100 s of history, a member and the coordinator paused in turn, and a live upgrade.
Two sets of guests shared the 6 cores, so the stalls, which include those of the paused nodes, say nothing
about speed.

| Target | Checked calls | Violations | Longest stall | Key gone after the pause |
|---|---|---|---|---|
| LIO, 512 B | 13,910 | 0 | 10.9 s | 7 s, 7 s |
| LIO, 4 KiB | 23,732 | 0 | 8.1 s | 7 s, 6 s |
| LIO, two paths, one failing | 10,673 | 0 | 16.9 s | 8 s, 8 s |
| SPDK 26.01, Linux 7.3 | 8,378 | 0 | 20.8 s | 8 s, 7 s |

## A false stale read

A repetition of `multipath` reported one stale read: node 0 returned an old value 11.9 ms after a write
had ended on node 1, although chrony found the clocks within 1.1 ms. Shifting the record of node 0 and
checking again, with 1 ms of skew, located the fault:

| Shift of node 0 to earlier times, in ms | -12 | 0 | 8 | 12 | 20 | 36 |
|---|---|---|---|---|---|---|
| Violations in that run | 48 | 6 | 2 | 0 | 0 | 0 |
| Violations in the 4 KiB run | 0 | 0 | 0 | 0 | 8 | 66 |

Four other runs are clean for 12 ms on either side of 0. This one is clean from 12 to at least 36 ms, so
its whole record was about 24 ms late or more; a real stale read would not move that window. The recorder
read the monotonic clock and then the Unix time once, and a delay between the two shifts a record in this
direction. It now takes the smallest of 100 samples. The allowed skew stays at 10 ms.

The delay is inferred from the table, and was not observed. If a violation recurs with this recorder,
this explanation does not apply to it.
