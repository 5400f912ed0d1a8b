# A late write into a reused log undid a rename

**Found by:** An independent tester, a model.

**Symptom:** With few slots, a node got a slot whose log was withheld. The late write of its predecessor replaced both
copies of a new entry, and the next replay took that for a torn commit.

**Cause:** A withheld log was only the last choice, and nothing protected its reuse.

**Fix:** The writes of a ring that are in flight now stay within a window of a thirty-second of the log. A node that
joins in such a slot finds the head of the dead log, and has one window on each side of it redirected in the second
copy. A late write can then hit only the first. A ring is also initialized one copy at a time. Rejected: a join that
waits would stop a small cluster for an hour after a few kills; a new log that starts behind the window reaches it after
one revolution; and a whole ring would take half of the spare space of a small converted volume. Format 1 has no
redirections, and a dead node of 1.3.0 can have had more than a window in flight.

**Cost:** Such a join reads its ring, and takes 64 to 256 KiB of spare space for an hour. An entry takes one round trip
per 32 KiB, or 128 KiB on a large volume (counted).

**Test:** The scenario, and `MirroredLogTest.LastWriteWindowCoversTheWritesInFlightOfALargeEntry`.
