# A kill during a disk pause of 28 s stalls healthy nodes for over 30 s

**Found by:** A chaos run, then an independent tester, a model.

**Symptom:** A read takes 31.4 s.

**Cause:** A heartbeat that the pause has held completes when it ends. No observer can tell when it was issued, so the wait of 3.375 s
for the victim's lease follows the pause.

**Fix:** In protocol 1.3, heartbeats carry [their issue times](../shorter-recoveries.md). The read now takes 28.9 s, but one of four runs on saturated CPUs took 30.6 s, which was not traced.

**Cost:** None.

**Test:** `known_issues/stall_across_disk_pause_and_kill.py`, an expected failure.
