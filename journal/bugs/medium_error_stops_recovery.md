# One unreadable sector stopped every recovery

**Found by:** An independent tester of block devices, a model, from the source.

**Symptom:** With a medium error in the heartbeat of a vacant slot or of a dead member, or in a view header, no
eviction, join, election or cold start succeeded.

**Cause:** The heartbeats were read in one command, and both view headers had to be readable.

**Fix:** After an error, the members' sectors are read one by one. One that fails while the superblock is readable
counts as unchanged, and its replay waits for a whole lease after the preemption. A view copy counts as damaged only for
`ENODATA`, the kernel's code for a medium error: after a transient `EIO`, the older copy would be a guess.

**Cost:** While such a sector exists, the coordinator issues one read per member in each round.

**Test:** `MediumErrorTest`, in the simulator. No real device was used.
