# Large copies prevented a live upgrade

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** With four loops of `copy_file_range` at a disk latency of 40 ms, `upgrade node` failed after 60 s.

**Cause:** A handover waits at most 1.2 s for the running requests, and a copy of 64 MiB took up to 4.5 s.

**Fix:** While a handover is pending, a copy returns a short count after each MiB. An upgrade from an earlier release
still fails in that way, and keeps serving.

**Cost:** More calls per copy during an upgrade.

**Test:** `copies_starve_upgrade`.
