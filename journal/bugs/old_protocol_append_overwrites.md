# Under protocol 1.1, RWF_APPEND overwrote fsynced records

**Found by:** An independent tester, a model.

**Symptom:** 50 of 100 alternating appends were lost.

**Cause:** No size update arrives under 1.1, so the daemon never looked for the flag.

**Fix:** That of [concurrent_append_flag](concurrent_append_flag.md), which needs no message. An `open`, a rejoin
and a live upgrade now refresh the cached size under 1.1 too.

**Cost:** By count: one inspection per append while the cached size is outdated.

**Test:** `tests/scenarios/regressions/upgrade/old_protocol_append_overwrites.py`.
