# An orphan could write after a lost lock if its fork event vanished

**Found by:** A review of the assumptions about the kernel, by a model.

| Assumption | Finding | Fix | Test |
|---|---|---|---|
| Each lost event of the connector gives `ENOBUFS` | False if the kernel cannot allocate the message. With such an event removed from the socket, the orphan's `mkdir` succeeded | The lineage has every process, so a caller, an ancestor or a forking parent that it lacks has an unknown origin, like one from an overflow | `regressions/locks/lost_lock_silently_dropped_fork.py` |
| The online CPUs never change | A later CPU has no perf ring (from reading) | The same check, which does not depend on the source of the events | No CPU was taken offline |
| Events and start times have one clock | False after a suspension, which made too many origins unknown | The offset between the clocks is added | `ForkMonitorTest` |
| The table of 32-bit calls is complete | It lacked the opens, the `stat` family, `faccessat` and `process_vm_writev`. The effect was not run | Added | `I386CallsTest` |

**Still open:** a missed process that reuses the identifier of one that the lineage still lists. On a CPU without a ring, a new job is denied if it is the child of a former holder's ancestor.
