# A kill during a disk pause of 28 s stalls healthy nodes for over 30 s

**Found by:** A chaos run, then an independent tester, a model.

**Symptom:** A read takes 31.4 s.

**Cause:** A heartbeat that the pause has held completes when it ends. No observer can tell when it was issued, so the wait of 3.375 s
for the victim's lease follows the pause.

**Fix:** [None is possible](stall_across_disk_pause.md): omitting the wait permits stale reads, and a pause of the whole disk must fail no call.

**Cost:** None.

**Test:** `known_issues/stall_across_disk_pause_and_kill.py`, an expected failure.
