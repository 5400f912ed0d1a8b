# Journal

Each file records one decision: the problem, the options, the numbers and what failed. A file describes the code at the time
of its decision, and [the manual](../README.md#documentation) the present. [Open faults](open-faults.md) lists what is wrong or missing.
[bugs/](bugs) has one file for each bug that was fixed or examined: its finder, symptom, cause, fix, cost and test.
The [cost of 1.3.1](cost-1.3.1.md) and the [unsteady tests](ci-stability.md) have their own files.

## Design and storage

- [metadata-and-replay](metadata-and-replay.md): Metadata in single sectors, and copy-on-write for everything else
- [self-checking-log](self-checking-log.md): Logs and slots that survive a damaged sector
- [commit-round-trips](commit-round-trips.md): Small data inside the log entry, instead of a data ring
- [log-bytes](log-bytes.md): Every command and byte of a scratch file, and compressed entries
- [space-pools](space-pools.md): Allocation pools in the slot table, instead of held groups
- [quotas](quotas.md): Exact limits from logged deltas and grants
- [snapshot-reading](snapshot-reading.md): Inode numbers that include the snapshot, the check and repair of snapshots, and their diff
- [snapshot-retention](snapshot-retention.md): Record copies with weak links, birth epochs and dead lists
- [snapshot-creation](snapshot-creation.md): One instant from timed holds, and its model check
- [preallocation](preallocation.md): Unwritten extents for `fallocate`, and overwrites on a full volume
- [fragmented-removal](fragmented-removal.md): A removal returns its own fragments before they fill the slot table
- [pending-commits](pending-commits.md): No call sees a write, truncation or rename before its commit
- [open-locks](open-locks.md): Orphans are freed through a queued open lock
- [reference-claims](reference-claims.md): The supervisor of an absent mount claims its open files
- [orphan-deadlines](orphan-deadlines.md): Why orphans waited for the end of all failures, and their own deadlines
- [orphan-limits](orphan-limits.md): The slot table extends into records, so orphans have no limit
- [posix-features](posix-features.md): Holes, temporary files, extended attributes, and ACLs per volume
- [grow](grow.md): How members learn of new groups in an online growth
- [data-checksums](data-checksums.md): Where the checksums of file data are, and their costs
- [scrub](scrub.md): The traversal, the online repair of directories, and the test with one damaged sector
- [trim](trim.md): Discarding free blocks beside allocation and late commands
- [fsck](fsck.md): The scan order of the check, and its record of ownership
- [repair](repair.md): The repair rebuilds from the records, and overwrites nothing in use

## Locks

- [lock-manager](lock-manager.md): Crossing messages, lock values and the rebuild of a shard
- [lock-mirror](lock-mirror.md): Backups of a node's locks, so that shards move before its eviction
- [lock-bounds](lock-bounds.md): Bounds survive several losses without mirroring every grant
- [inode-lock-value](inode-lock-value.md): The inode travels in its lock value
- [lock-owners](lock-owners.md): An owner passes committed state to readers without a home write
- [range-locks](range-locks.md): One read lock for 32 records, and the prefetch of tree walks
- [lock-prediction](lock-prediction.md): Moving a lock before the next node requests it
- [write-forwarding](write-forwarding.md): Writes to a contended file go to one node
- [read-forwarding](read-forwarding.md): Logs that all nodes read and append to
- [migratory-locks](migratory-locks.md): Each round trip of a shared create, `mkdir` and append, and a design that releases at the close
- [delegations](delegations.md): Each round trip of a second-node scratch file, and a design in which its creator serves it
- [deferred-requests](deferred-requests.md): A design and a model of lock queues without a convoy behind a suspect
- [file-locks](file-locks.md): Where byte ranges are stored, strict closes, and lost locks

## Directories

- [shared-directories](shared-directories.md): Bucket locks for a directory that many nodes write
- [name-locks](name-locks.md): Scratch files lock their name instead of a bucket
- [general-pending-names](general-pending-names.md): Every new name in a shared directory is pending
- [directory-cliffs](directory-cliffs.md): Creates without `O_EXCL`, moves and renames of directories, and readers of a changing one
- [name-path](name-path.md): Five protocols for scratch names, and the commit of a create outside the directory lock
- [operation-shipping](operation-shipping.md): Bucket locks compared with shipping operations to an owner
- [bucket-epoch](bucket-epoch.md): A random epoch validates the lock values of buckets
- [directory-cold-start](directory-cold-start.md): Sharing and splitting a new directory without a stall
- [directory-times](directory-times.md): Exact times of a shared directory, except for scratch files
- [directory-terms](directory-terms.md): One server for the times and the link count of a busy directory
- [directory-backlog](directory-backlog.md): Scratch files in an overload, and while a node is lost
- [readers-beside-writers](readers-beside-writers.md): Hold times for the index while readers and a writer alternate

## FUSE and the kernel

- [fuse-protocol](fuse-protocol.md): What the kernel may cache, and how it is revoked
- [page-cache](page-cache.md): `direct_io` instead of the page cache, also for read-only opens
- [kernel-attributes](kernel-attributes.md): Attributes that the kernel discards, limits or stores late
- [late-callers](late-callers.md): Revoking names without assuming when their callers run
- [late-writes](late-writes.md): Quarantining every location that a fenced or repeated write can hit
- [encryption](encryption.md): The cipher of peer frames, and the rotation of the secret
- [mount-worker](mount-worker.md): One process with bounded pools for all calls into the mount, and futexes without `ptrace`
- [pushed-permissions](pushed-permissions.md): Sending new owners to every kernel that knows the inode
- [permission-checks](permission-checks.md): Repeating the checks that the kernel makes with old attributes
- [remote-renames](remote-renames.md): Working directories and mounts follow a remote rename
- [open-file-sizes](open-file-sizes.md): Watchers keep the kernel's cached size current, and `ETXTBSY`
- [sealed-files](sealed-files.md): The page cache for files whose data is final
- [page-retention](page-retention.md): Which calls drop the pages of a mapping
- [render-jobs](render-jobs.md): Real programs beside ext4 and MooseFS
- [coherent-mappings](coherent-mappings.md): One node at a time has writable pages of a file
- [cached-size](cached-size.md): One state machine for the cached size, and the inode lock without a lease
- [deferred-writes](deferred-writes.md): `durability=close`, the block size of new files, and writers of one file
- [recorded-losses](recorded-losses.md): The write intent, the descendants of a lost lock's holder, and hole punches under a mapping
- [mapped-holes](mapped-holes.md): Why the holes of a file that a failed node had mapped give `EIO`, and its written blocks do not
- [mapped-reads](mapped-reads.md): AIO and io_uring reads into a mapping, and why other mounts cannot be covered
- [write-back-isolation](write-back-isolation.md): Why the write-back of large mappings delayed other jobs, and what still does
- [shared-mappings](shared-mappings.md): The replaced design of 1.1, and reads into a mapping
- [request-scheduling](request-scheduling.md): Requests across rejoins, disk outages, signals and the memory limit
- [interrupted-calls](interrupted-calls.md): A change that a rejoin interrupts takes effect exactly once
- [daemon-restart](daemon-restart.md): The supervisor restarts a crashed daemon under its mount

## Membership, network and disk

- [membership](membership.md): Mechanisms of views, heartbeats and takeover
- [separate-machines](separate-machines.md): Capacity, faults and upgrades on 32 machines, and the collapse of 1,000 nodes
- [membership-at-scale](membership-at-scale.md): Failure domains, departed names, the scans of slots, and the relay of scratch times
- [congestion](congestion.md): Why packet loss evicted healthy nodes, and what still does
- [barrier-free-recovery](barrier-free-recovery.md): A design and a model of a recovery that waits for no other member
- [slow-nodes](slow-nodes.md): Demotion and eviction of nodes that lag or are stuck
- [repeated-failures](repeated-failures.md): Failures that end just before their timeout add up
- [shorter-recoveries](shorter-recoveries.md): A link timeout of 7 s, and heartbeats with their issue times
- [two-failures](two-failures.md): A successor continues the eviction timeouts
- [peer-transport](peer-transport.md): Reliable, ordered and batched messages between nodes
- [block-device](block-device.md): Reservations by passthrough, the host lock and multipath
- [san-fencing](san-fencing.md): Faults of fencing on SCSI targets
- [disk-stand-in](disk-stand-in.md): Threads, reissued commands and power loss in the stand-in

## Upgrades and operation

- [version-negotiation](version-negotiation.md): One active protocol version, stored on the disk
- [version-change](version-change.md): Finalize and rollback under load
- [release-compatibility](release-compatibility.md): Tagged handover sections, the end of protocol 1.0, and counters
- [format-2-records](format-2-records.md): The inode, lock values and system files of disk format 2
- [format-conversion](format-conversion.md): Converting a mounted volume to disk format 2
- [verification-1.3](verification-1.3.md): The runs, the cost and the second reading of the fixes of 1.3
- [verification-1.3.1](verification-1.3.1.md): The sanitizer runs and SAN scenarios of 1.3.1
- [upgrade-1.3](upgrade-1.3.md): The whole cycle from 1.2.1 to disk format 2 under the main job
- [upgrade-path-1.3](upgrade-path-1.3.md): Retiring protocol 1.1 and the releases before 1.2.1
- [retiring-format-1](retiring-format-1.md): Retiring protocol 1.2, and converting disk format 1 offline
- [mount-compatibility](mount-compatibility.md): 32-bit listings, access times, containers and thaws
- [handover-node-state](handover-node-state.md): Moving a node's membership and locks into another process
- [handover-process](handover-process.md): Moving a mount into another process
- [upgrade-pause](upgrade-pause.md): Shortening the pause of a live upgrade
- [rolling-upgrade](rolling-upgrade.md): Testing upgrades against binaries that are built from old releases
- [file-handles](file-handles.md): Persistent node identifiers for NFS, and why they are an option
- [enterprise-linux](enterprise-linux.md): Linux AIO, glibc 2.34, and why `MAP_SHARED` fails on EL9
- [operator-tools](operator-tools.md): The control socket, queries across nodes, metrics and the package
- [tree-commands](tree-commands.md): Removing, copying and restoring on many threads, their measurements, and one huge directory
- [replication](replication.md): Sending snapshots: the identity of a base, and undoing an interrupted transfer
- [backup](backup.md): Mounting a copy of the disk through an overlay, recognizing a copy, and the freeze
- [live-settings](live-settings.md): Options of a live mount, `writeback` directories, and ACLs in two stages
- [usage-reports](usage-reports.md): Counting requests by user and thread, and the scan for space
- [local-cluster](local-cluster.md): Process control of a local cluster without a manager daemon

## Performance

- [benchmarks-1.1](benchmarks-1.1.md): The capacity, throughput, scale and memory of 1.1
- [benchmarks-1.2](benchmarks-1.2.md): The published figures of 1.2.0 and 1.2.1, and their method
- [capacity-1.2](capacity-1.2.md): The scratch capacity of 1.2 against 1.1.1
- [scratch-capacity](scratch-capacity.md): The first optimizations of the main job
- [capacity-profile](capacity-profile.md): The profile of the main job on 32 cores
- [cheap-requests](cheap-requests.md): Plain calls for work that does not wait
- [fewer-wakeups](fewer-wakeups.md): Smaller early splits, deferred releases and shared commits
- [cold-start](cold-start.md): The first seconds of a new cluster, and range locks for directories
- [listings-and-lookups](listings-and-lookups.md): READDIRPLUS, cached links, long timeouts for absent names, and the ACL of the root
- [cheap-messages](cheap-messages.md): The cost of a message and of a loop iteration
- [user-time](user-time.md): Profile-guided optimization and the slab allocator
- [cpu-binding](cpu-binding.md): Binding the event loop to a CPU, and the cost of wakeups
- [reply-writers](reply-writers.md): Threads that write the replies to reads, instead of FUSE over io_uring
- [spare-cache](spare-cache.md): A data cache in memory that the kernel can take back
- [scratch-forms](scratch-forms.md): Where the time of the main job goes in each scratch form
- [time-split](time-split.md): Where the time of the main job goes, against the limits
- [capacity-attribution](capacity-attribution.md): What each part of the main job costs, and nine variants
- [capacity-1.3](capacity-1.3.md): Capacity searches against 1.2.1, 1.2.0 and the baseline
- [cpu-time-1.3](cpu-time-1.3.md): The profile of the main job in 1.3, byte copies, batch scheduling, and the gain of each predictor
- [polling](polling.md): Polling for the next request of a sequential program
- [prefetch-and-handoff](prefetch-and-handoff.md): Read-ahead, stat-ahead and the handoff of a new file
- [bulk-transfers](bulk-transfers.md): Sequential transfers and small writes
- [stream-threads](stream-threads.md): Threads for sustained transfers, and the priority of small calls
- [disk-admission-control](disk-admission-control.md): Pacing file data at a saturated disk
- [disk-ports](disk-ports.md): A stand-in with several ports
- [cache-budget](cache-budget.md): One memory budget for all caches
- [job-isolation](job-isolation.md): Fair queuing among jobs, and the pruning of directories
- [large-volumes](large-volumes.md): Forty million files
- [scale](scale.md): A thousand nodes, and 64 machines
- [many-watchers](many-watchers.md): Costs of a file that every node has open
- [peers](peers.md): Method and profiles of the comparison with other filesystems
- [platforms-1.3](platforms-1.3.md): SAN scenarios, pjdfstest, fsx and other filesystems for 1.3.0
- [load-generator](load-generator.md): An open-loop generator that shares its cores with the daemons
- [measurements-1.1](measurements-1.1.md): Stalls, pauses and application times that were not repeated for 1.2

## Tests and audits

- [cluster-simulation](cluster-simulation.md): The reference model of the simulation
- [verification-1.2](verification-1.2.md): What the fault runs of 1.2 found, and their results
- [verification-1.2.1](verification-1.2.1.md): Recorded histories, and the suspected bugs that testers tried to reproduce
- [cost-1.2.1](cost-1.2.1.md): What the fixes of 1.2.1 cost the main job, and which checks have run
- [observed-changes](observed-changes.md): Which changes an observation makes durable in that model
- [history-checker](history-checker.md): Checking the promises from a record of calls on real mounts
- [fuzzing](fuzzing.md): The fuzz targets, their runs and their findings
- [sanitizers-1.3](sanitizers-1.3.md): The sanitizer and fuzzer runs of 1.3, and what they did not cover
- [fault-audit](fault-audit.md): The audit of the promises of 0.1.0
- [promise-audit](promise-audit.md): The audits of the promises of 1.1 and 1.2
- [manual-audit](manual-audit.md): Where the manual of 1.2.0 was weaker than the requirements or contradicted itself
- [checker-exemptions](checker-exemptions.md): What the tests and checkers exempt, and which exemptions were removed
- [restored-tests](restored-tests.md): The tests that had lost their triggers, and how each was shown to fail again
- [handover-audit](handover-audit.md): The state that a live upgrade carries, rebuilds or loses
- [architecture-review](architecture-review.md): The review of the architecture, and of changed test checks
- [new-user-audit](new-user-audit.md): Following the manual as a new user
