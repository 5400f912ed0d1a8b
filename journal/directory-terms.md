# Served times and link counts

**Problem.** Each lasting change of a shared directory took the times lock from all nodes, and each `mkdir` and `rmdir` took the index lock.
On 16 nodes, release 1.3.1 reached 740 scratch files/s if they were written before their unlink, and 90 task directories/s.
[The design page](../docs/design/directory-terms.md) describes the result.

## Options

A prototype without durability or failures gave these operations per second on 16 / 64 nodes, at a disk latency of 0.5 / 2 ms.

| Option | Write-first scratch files | Task directories | Messages per file |
|---|---|---|---|
| Release 1.3.1 | 795 / 817 | 76 / 25 | 27 / 29 |
| Each change invalidates all readers | 2,030 / 1,220 | 1,200 / 920 | 63 / 256 |
| One server, which every GETATTR queries | 2,830 / 3,040 | 1,210 / 1,650 | 15 / 16 |
| `stat` gathers from all members | 4,110 / 3,870, but 1,320 while all nodes poll | 1,960 / 1,150 | 3 |
| **One server, which permission checks skip** | 3,200 / 3,690 | 2,250 / 1,970 | 7 / 7 |

Two more were only reasoned about. A recount of the subdirectories after a loss needs no tallies, but scans the directory and changes its time without a change.
Tallies that each writer folds into the times record under a lock need no gather, but a close then takes one commit per writer in series.

## Decisions beyond the prototype

| Decision | Reason |
|---|---|
| The term is in 8 reserved bytes of the index, and names its server | The times record and its lock value keep their format, and writers need no times lock |
| The opener is the server, not the master of the lock | It knows that it has every change, so a term starts without a gather. A node with `master=never` can therefore serve |
| The server answers only under its lease | A writer can return once the server is recovered, without a close. Readers gather until the renewal |
| The rate comes from the versions of the index and the times record | They count the changes of all nodes without a new field. A node needs two changes of its own to see it |
| A term closes after 2 s, not 10 s | Opening and closing cost about three changes without a term, and a large directory stays shared meanwhile |
| Only the kernel stack identifies a permission check | The number of the system call is wrong under overlayfs, whose copy-up stores the parent's times again |
| Adopters add up the tallies of a term without a server | After a power loss, the first node adopts those of all slots |
| Wrong predictions of scratch files add 1 ns | Their writer does not know the term's time, so its clock may be behind |

**Wrong guess.** At first `mkdir` and `rmdir` counted toward sharing like other changes. Three of them in 5 s then shared a directory, which ends the
caching of its lookups and gains nothing. They now share it only at the rate of a term.

**Found by the simulation,** in 2 of 600 seeds: after a term of over 60 s, the times record showed no recent writer, so the busy directory stopped being
shared at the close. A writer whose clock was behind then lowered its time. The time of the index now counts as recent sharing.

**Found by the gray simulation,** in 1 of 120 seeds: queries and gathers were refused while the view suspected a node. A healthy node stayed a suspect for 30 s,
and a call waited that long. They are now sent, with a timeout.

## Gains

Terms alone, before all new names became pending: an `-O1` build on 16 nodes with 2 threads each, 0.5 ms disk latency, 0.2 ms round trip, one run of 4 s on a loaded machine.
The figures of 1.3.1 are from another machine.

| Operations/s | 1.3.1 | Terms | Private directories |
|---|---|---|---|
| Scratch files, written first | 740 | 2,969 | |
| Files that are written and renamed | 690 | 1,825 | |
| Task directories | 90 | 1,813 | 4,037 |

With pending names, 64 nodes held `bench farm --scale 0.02 --rate 5000 --warm-up 4s --duration 6s`, with a clean `fsck`. That was one run each of the `-O1` build, on 32 cores with
a load average of 35 to 65. A release build on an idle machine is still to be measured. 64 threads made 4,133 task directories/s.

| Form | p50 | p99 | Messages per file | Of those, about times locks |
|---|---|---|---|---|
| `write-first` | 8.3 ms | 25.6 ms | 11.5 | 0.3 |
| `mixed` | 9.1 ms | 26.9 ms | 14.1 | 0.5 |

A test bounds the messages of a `mkdir` and `rmdir` on 32 nodes by 1.5 times those on 8.

**Slow scratch files** no longer count as lasting after 200 ms. In an earlier experiment, that rule raised the messages about times from 690 to 2,400/s
during an overload, and its removal completed 44% more files. This was not measured again.

## Left to do

- A gather needs a moment without recoveries. After the loss of a server, `stat` of its directory therefore waits for as long as other nodes keep failing.
- If the server is slower than 1 s while a writer is adopted, that writer's last change can show in the names before it shows in the times. It had not returned.
- A scratch file whose node's clock is behind the term's latest time does not change the time.
- A lasting create in a term holds the kernel's lock on the directory for its commit and announcement, which limits one node to about 1,400/s there.
  A deferred commit would have to keep the name's locks in the background.
- Each GETATTR of a busy directory reads `/proc/TID/stack` on the event loop. The prototype lowered `stat` below such a directory from 53,000 to 29,000/s. Neither was measured here.
- The scrub does not check subdirectory counts, so only `fsck --repair` corrects a lost tally.
- The withdrawals of the times lock stay until protocol 1.3 is retired.
