# Open faults

Every known fault, miss and unfinished piece of work, with the worst first in each group. Remove an entry with its fix.

## Wrong answers, losses and hangs

### Lost or misplaced data

- A direct read from another mount into a shared mapping loses its data silently if the pages are dropped meanwhile: 61 of 180 reads beside
  remote `stat` calls. The [promises](../docs/promises.md#weaker-than-a-local-filesystem) give the kernel source that forces it.
- A read into a shared mapping can lose its data if io_uring has reused its submission entry, or keeps its rings in the program's own
  memory; beyond its first MiB also with several reads of that range or of registered files in flight, or with a vector on a worker.
  The first two cases also hide `RWF_NOAPPEND` ([mapped reads](mapped-reads.md), with the cases that the kernel forces).
- Before Linux 6.16, the write-back barrier gives up after 250 ms if the holder of the kernel's inode lock may be waiting for
  it. If that thread was only starved, its write-backs are lost, and reported ([mappings](coherent-mappings.md#limits-that-remain)).
- The cached size stays too large for a moment after a shrink by a node with writable pages, or one that overlaps another change.
  Appended data goes to the right offset, but the position after it is wrong.
- A return to 1.1.1 lifts the barrier against processes that lost a file lock. A child that such a process forks later can store to a
  page that another process has faulted in, until its own first change ([file locks](file-locks.md)).

### Failures and rejoins

- A 30-minute chaos run of 64 mounts on 8 cores failed: ten calls took 30 to 36 s across a pause of the whole disk for 23 s and a kill
  ([results](verification-1.2.md#results)).
- `san-test.sh iscsi` failed once on Debian's kernel on a busy host: a second mount of the device timed out instead of being refused. Not traced.
- With a load average of 1,000 on 8 cores, `sendfile` of a file that 64 nodes have open with `O_RDWR` has taken up to 31 s, since each takes its lock in EX.
- A daemon of 1.1.1 crashed once in `TaskScope::spawn`, in a stop during its upgrade. The cause is not traced; three such runs of 1.2 under ASan found nothing.
- After a lazy unmount, or without privileges and a path, each remote shrink of an open file scans all descriptors in `/proc`, and the shrinking call waits.
- LIO deadlocks if a coordinator is deposed while its preemption waits for a slow write. From reading only, it also does not wait
  for a write whose session is closing, or that its own host is aborting ([fencing](san-fencing.md#an-interrupted-preemption)).
- Two hosts with one initiator name are not refused if they join at the same time, or, with different session identifiers, beyond about
  800 registrations. A replay waits for such a node only while it writes heartbeats.
- Calls wait instead of failing if most of the sampled members have lost the disk and were evicted together. They fail
  during an outage of the whole disk if half of those members are also unreachable.
- While the disk does not answer, a killed daemon stays, with its sockets open, so peers notice its death only by its silence.

### Names and permissions

- After another node's `chown`, the kernel refuses the new owner's `fchmod`, `fchown` and `futimens` with `EPERM` until a `stat` or a lookup
  of the file, and for up to 1 s also by a cached name of a regular file. A fix must refresh every kernel that knows the file before
  `chown` returns ([permissions](permission-checks.md#owners)).
- A starved thread delays another node's change of a file whose first LOOKUP or CREATE reply it has yet to process. Avoiding
  that costs a request per scratch file ([late callers](late-callers.md#what-the-kernel-forces)).
- `open` with `O_CREAT` can fail with `ESTALE` after two races in one call, if its caller is outside the daemon's PID namespace or
  does not run for 1 s.
- A thread that is preempted between finding a dentry and sending its LOOKUP, for the whole local move of that directory, still detaches
  the mounts below it. A directory that is renamed during a live upgrade of this node, or to a path that a local mount covers, keeps its old path
  until its new name is looked up ([renames](remote-renames.md#what-remains)).

### Sizes and times

- An open file's size can lag if an overwrite returns before another node's extension of that range does.
- Under protocol 1.1 no size is sent, and `ETXTBSY` and `EDEADLK` are local. Descriptors that 1.1.1 opened do not count for `ETXTBSY`.
- If `/proc` does not show the thread, a size update assumes that a caller has run after 1 s, and a STORE after 5 s.
- A lasting file that is created with `O_RDWR` among scratch files shows in the times of its shared directory on other
  nodes only when its first write or its close returns, or after 200 ms; after up to 1 s while unlinks are queued there or a
  node is unreachable. In those states, the unlink of such a file that is still open and unwritten can lag by 1 s too. If its node dies in
  between, the name can survive without the time ([directory times](directory-times.md), [backlog](directory-backlog.md)).
- The time that a scratch file gave its directory is lost if its writer and all nodes that have reported it die within 25 s.
  Under protocol 1.1 it may never show on other nodes.

### Space

- On a full volume, hole punches and `FALLOC_FL_ZERO_RANGE` fail with `ENOSPC` once their extent nodes have nearly used up the
  reserve. Stores to mapped holes and appends to preallocated blocks can then take the rest, one block per full node, and large overwrites
  fail too. A volume that 1.1.1 has filled has only that release's smaller reserve ([preallocation](preallocation.md#a-low-reserve)).
- `unlink` fails after 60 s at the limit of the slot table under protocol 1.1, or if no inode is free to extend it.
  The offline fsck of 1.1.1 takes an extended table for damage ([orphans](orphan-limits.md)).
- Under protocol 1.1, `fallocate` reserves nothing.

## Missed targets

### Stalls

- Release 1.1 exceeded P5's 30 s on saturated CPUs: by 1,000 nodes that read and append to the same files, and, with up to 40 s, by 64
  nodes that append to 16 logs without forwarding after a failure. For 1.2, the first was only [simulated](read-forwarding.md).
  Nodes that reopen a log for each append and never read it still take its lock in turn.
- A call waits for the SCSI timeout of 30 s if a command that it needs is lost. Under protocol 1.1, a lost heartbeat stalls its node for 27 s ([fencing](san-fencing.md)).
- Until its recovery, a lost node blocks the writers of all 32 records of a range that it has read, also a create that reuses one. A
  lasting change or a listing of a directory that it used waits too, with the calls behind it on that node. After the loss of two nodes at once,
  or of the adopter of a slot, all scratch files wait for the recovery ([name locks](name-locks.md)).
- If a bucket fills up while one of its names is pending, and the volume has no free inode for the split, listings of that directory
  wait until one is freed, and the unmount or upgrade of the creator fails.
- A change by another node expires all cached names of files in its directory, not one.
  Directories move at about 85/s in the whole cluster ([readers](readers-beside-writers.md)).

### Slower than 1.1.1

- Sequential reads of 4 KiB run at 64% of 1.1.1, with a wide range. The cause is not known ([figures](../docs/benchmarks.md#other-workloads)).
- Appends to one file from 64 nodes run at about three quarters of 1.1.1, 12,000 to 19,000 per second on 8 cores, since each size must
  reach the nodes that have it open ([numbers](read-forwarding.md)).
- On 8 cores, a scratch file takes up to 4.6 times as long beside 8 streams, against a target of 3. Beside readers, that is slower than
  1.1.1 ([streams](stream-threads.md)).
- Exact times cost about half the rate at which 8 nodes add lasting names to one directory, and a lost node that had the
  times cached stalls such changes until its eviction. The publish comparison in
  `docs/peers.md` has not been repeated ([directory times](directory-times.md)).
- On Linux 6.6 to 6.15, each `read` of a node with writable pages first inspects its caller in `/proc`. Not measured ([mapped reads](mapped-reads.md)).
- Each `stat`, `open` or `write` of a file drops all of its writable pages, and its lock moves for the whole file. Three nodes
  reach about 100 locks/s each in `ping_pong -rw -m` ([mappings](coherent-mappings.md)).

### Budgets and rates

- The scratch capacity of `39bb87c` is 18,750 files/s (12,750-21,000), against a target of 30,000. It is 1.5 times that of 1.1.1 instead of
  twice, and 1.3 times in trials of 6 s. The searches of 1.1.1 began at half the rate, and their final trials lasted 30 s instead of 300 s.
  Part of the gain needs many daemons on one machine ([trials](capacity-1.2.md)).
- The p99 at 5,000 files/s was 9.0 ms (8.0-31.2) at `24b6770`, against 6 ms, and was not measured at `39bb87c`. In the first 45 s of a new cluster
  at 12,000 files/s, the p99 is 356 to 3,014 ms; the target for the first 5 s at 5,000 is 25 ms.
- In a run with a steal of 4.9%, a trial of 300 s at 15,000 files/s had a scratch p99 of 6 s. The cause was not isolated.
- Above the capacity, the scratch p99 still rises steeply: to 0.16 to 0.73 s at 24,000 files/s in the other runs. Daemons that are
  [bound to CPUs](cpu-binding.md) lengthen the tail of a new cluster on one machine, and a real-time task on such a CPU
  delays calls by about 0.5 s, at most once in 30 s.
- Not measured for 1.2: the capacity with `--fsync`, the FUSE floor, the main job on 64 machines or with a node killed at 80% of
  the capacity, and the [other figures of 1.1](../docs/benchmarks.md#figures-from-release-11).
- The daemons take 3.6 cores of user time at 12,750 files/s, against a budget of 2.5 at 10,000. The resident size under
  load, and the stall of a huge page fault on a fragmented machine, were not measured with the heap on huge pages
  ([messages](cheap-messages.md)).
- The [recorded profiles and the slabs](user-time.md) save about 30% of the user time on 8 cores.
  Their own gain was not measured on 32 cores, and nothing reports an outdated profile. A scratch file takes 27 coroutine frames against a
  budget of 20. Slabs replace its `malloc` calls, but it allocates as many objects as before.
- A scratch file that a second node opens waits for 7.3 round trips, against a budget of 6. A lasting create among scratch files
  takes about 1.5 times as long as under bucket locks ([name locks](name-locks.md)).
- A background call takes 3.1 FUSE requests and a scratch file 8.5, against a minimum of 8. The first second of a new cluster at 30,000
  files/s has a simulated p99 of 16 ms, but the first 5 s at 5,000/s on real mounts have 266 to 336 ms ([name locks](name-locks.md)).
- On 8 cores, `du` reaches 12,000 files/s of 20,000, `rm -rf` 3,200 to 6,400 of 5,000, `bench listing` 13,000 to 24,000 of 50,000, and `ls -l` 6,300.
  Each entry takes a LOOKUP, since READDIRPLUS is not built. Lock messages per background call are 0.21 on 16 nodes,
  and were not measured on 64 ([range locks](range-locks.md)).

## Not built

- **Recognition of every copy of a disk.** A plain mount accepts a copy that has kept its reservations, as one of the stand-in does, unless the
  coordinator in its view is still that of production. It then changes the copy, but not production ([backup](backup.md)).
- **A freeze of stores to shared mappings**, and of the reclaim of orphans. Both continue, so a copy needs one instant also under a freeze.
- **ACLs without a remount.** The kernel fixes `FUSE_POSIX_ACL` at INIT ([settings](live-settings.md)).
- **Quotas, data checksums, and change notification across nodes.**
- **READDIRPLUS**, and the kernel's caches of listings and symbolic links ([obstacles](range-locks.md#tree-walks-again)).
- **Shared pages of mapped assets.** Each `mmap` of a data file makes its other mappings on that node fetch their pages again.
  Programs and libraries keep theirs ([attempts](page-cache.md#mapped-assets)).

## Not tested

### Platforms and measurements

- A gateway has not been fenced while a client held a lock. The barrier after a lost lock cannot identify a client, so it keeps writing other files.
- The checks of the initiator and of the write cache have not run on NVMe, nor the renewal after a lost heartbeat on a device.
- [Enterprise Linux 9](enterprise-linux.md): no writable `MAP_SHARED`, and no run on an installed system. Four runs in starved
  emulators had stalls of 31 to 39 s, which were not traced.
- In the [restart of a daemon](daemon-restart.md) on a kernel without RESEND,
  calls in flight fail at once, so a forwarded write can follow its `EIO` by up to 3 s,
  a failed LOOKUP detaches the mounts below its name, and a request older than 65,536 others gets `ECONNABORTED`, or hangs
  the mount if a thread of the dead daemon waits for it. Before Linux 6.18, a name whose invalidation the crash prevented keeps
  its file until the kernel needs memory. A barred process's identifier can be reused between the crash and the restart.
  The failure of resent requests after a second crash has no test. `top` cannot tell a lost node from an unmounted one.
- Name revocation has not run on a kernel without `FUSE_EXPIRE_ONLY`. After a live upgrade from 1.1.1, a kernel before 6.2 that has
  it (EL9) counts as lacking it.
- The comparison with other filesystems and the pause of a live upgrade were [measured only for 1.1](measurements-1.1.md).

### Gaps in the tests

- No test covers the order of requests among the reader threads, the growth of the prefetch window, or the lease and version checks of
  forwarded reads. Streams have run neither under ThreadSanitizer nor on a block device.
- Two reproducers [cannot pass as written](verification-1.2.md#two-reproducers-that-cannot-pass-as-written).
  The test suite and the fuzzers have not run under sanitizers for 1.2.
- No test shows that a mount survives a remote rename on a kernel without `CONFIG_STACKTRACE`, or that a rollback right after a recovery
  inserts the pending names of the lost node. That relies on `check_no_extensions()`, which adopts the slot first.
- Only chaos runs test four fixes: the wait for a starved worker that refreshes permissions, the two bounds of a stop, and the omitted scan after an abort.
- The chaos verdict counts a pause of the whole disk toward a stall, and allows a fenced node's failed call only 1 s after its rejoin. Either can
  fail a correct run. It accepts the first sync's `EIO` after an outage without proof of a loss.
- Three fixes have no test: a starved caller keeps its dentry after 20 s, it fails a live upgrade after 60 s, and new permissions
  reach the kernel during the drain for an upgrade.
- Exact directory times weakened three tests. `DirectoryContentionTest.NoSplit*` first take the times from the node that
  they pause, so they no longer bound the stall after the loss of a node that has read the directory's attributes.
  `LockCachingTest.LookupOfABusySharedDirectoryRevokesOnlyItsTimes` allows 4 messages after a lasting change, instead of 0.
- `SlotTableTest.ConcurrentCreatorsFailAtTheLimitOfProtocol11` also passes without the fix of the livelock at that limit
  ([orphans](orphan-limits.md)).
- Handover format 2 has golden bytes only for its framing. At the release, write a sample of the node
  state (`DISABLED_WritesTheGoldenBytes`) and one of the mount state, and test that both stay readable.
- `bench history` forks three children per mount from its large process, which is not measured with 1,000 mounts. It checks
  no atomic instruction, change time or scratch file's directory time, and no load on a node whose lease has lapsed.
  With 1.1.1 in the cluster, the scripts skip its five newest workloads for the whole run ([history](history-checker.md)).
- The simulator does not invert `ScratchPredictor` or the read-modify-write detection, and its history has no times or
  permissions, so it cannot notice a missing `invalidate_attributes()`. Its cache hits are few: about 9 per seed.
- `malloc_calls` omits the worker threads, and includes the requests of the sampler ([counters](release-compatibility.md#counters)).
