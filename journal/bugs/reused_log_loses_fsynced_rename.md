# A late write into a reused log undid a rename

**Found by:** An independent tester, a model.

**Symptom:** With few slots, a node got a slot whose log was withheld. The late write of its predecessor replaced both
copies of a new entry, and the next replay took that for a torn commit.

**Cause:** A withheld log was only the last choice, and nothing protected its reuse.

**Fix:** The writes of a ring that are in flight now stay within a window of 32 KiB, or 128 KiB from 1 TiB. A node that
joins in such a slot finds the head of the dead log, and has one window on each side of it redirected in the second
copy. A late write can then hit only the first. A ring is also initialized one copy at a time. Rejected: a join that
waits would stop a small cluster for an hour after a few kills; a new log that starts behind the window reaches it after
one revolution; and a whole ring would take half of the spare space of a small converted volume. Format 1 has no
redirections, and a dead node of 1.3.0 can have had more than a window in flight.

**Cost:** Such a join reads its ring, and takes one or two windows of spare space for an hour. An entry takes one round trip
per 32 KiB, or 128 KiB on a large volume (counted).

**Test:** The scenario, and `MirroredLogTest.LastWriteWindowCoversTheWritesInFlightOfALargeEntry`.

The window first scaled with the log, which has 4 MiB with large sectors. That exhausted the spare space of a converted
volume of 1 GiB in 9 of 80 simulated runs with nearly all slots in use. It still does in 2 of 200, after some 20 failures.
With `end-quarantine` as the remedy, 4 of 400 further runs did not recover, each after an exhaustion.
A tester, a model, exhausted a converted volume of 128 MiB with 48 kills of one node, where 1.3.0 survived 70. Such a join
right after a kill also takes 3 s instead of 0.1 s, since the move waits for the eviction of the dead member.
