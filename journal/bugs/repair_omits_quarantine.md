# A repair replayed logs without a quarantine

**Found by:** A model that read the open faults. Another model reproduced it in the simulator.

**Symptom:** After a crash and `fsck --repair`, the late write of a former member undid an fsynced append, or overwrote another file.

**Cause:** The repair closed the logs, so no later recovery learned what their nodes could still write. Its own repeated writes went unnoticed too.

**Fix:** Before each replay, the repair quarantines the same ranges as a member would, and after each pass those of its repeated writes. It does not use
`QuarantineKeeper`, which waits for an hour without spare space and cannot return an error: no mount can end a quarantine while the volume is marked. So it
reports a shortage and continues. Not covered: the writes in flight of a repair or a `mkfs` that is killed, which no log names.

**Cost:** Two views per open log. The pools of the failed nodes are unusable for the repair, and for an hour afterward.

**Test:** `LateWriteTest.HomeWriteFromBeforeARepairUndoesNoLaterChange`, `.DataFromBeforeARepairHitsNoOtherFile` and `.RepeatedWriteOfARepairUndoesNoLaterChange`.
