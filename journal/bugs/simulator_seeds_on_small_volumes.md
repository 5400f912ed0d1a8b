# What 600 further seeds on small and converted volumes found

**Found by:** A model that ran seeds 7001 to 7600 of `ClusterSimulationTest.KeepsItsPromisesWithFewSlotsAndMediumFaults`, and seed 1199 of the random faults. The numbers are those of one build;
any change of the timing gives a seed another schedule.

No seed lost data or gave a wrong answer, but 13 ended before those checks.

| Seeds | Symptom | Cause | State |
|---|---|---|---|
| 11, such as 7060 and 7532 | Nodes of a converted volume did not join within 120 s | They had [used up the spare space](kills_exhaust_small_converted_volume.md). The simulator ends the quarantine only once per episode, and only through a serving node. In 7532, even the first node of a cold start did not finish its join | Open |
| 7325 | The checker reported an exposed late write | The write was to the redirected window of a failed node's log. That log is withheld, and its next member moves the window again | The checker now counts the redirected parts of a withheld log in a vacant slot |
| 7322 | A node was evicted as `slow_disk` during its unmount | It had lacked the disk for 9 of 10.5 s, in two episodes that the checker judges separately | Open: by the [rules](../../docs/design/slow-nodes.md#lag), two failures add only 7 of the 7.5 s. [They can add more](two_disk_failures_evict_node.md) |
| 29 of the random faults | The checker found no cause for the eviction of a coordinator as `slow_disk` | It had lacked the disk three times, for 15.2 of 15.7 s, in two episodes | The checker now adds up such failures as those rules do |
| 1199 | A write gave `ENOSPC` after 30.04 s | The coordinator lost its disk while it fenced another node, so the recovery took 24 s. On a full volume, a call then waits 4 s for [claims](../reference-claims.md) and 2 s for the reclaim | Open |

The last wait is what makes `ENOSPC` true: until its end, orphans may still be freed. Ending it earlier would trade the stall for a false error, or free a file that an absent mount has open.
Seed 932 of `SnapshotSimulationTest` passed.

The logs of the unused slots would multiply the spare space of a converted volume. That was not built: a coordinator of 1.3.0 checks only the table before it admits a node to such a slot.
