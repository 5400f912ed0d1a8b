# With `export,writeback`, a crash undid a returned rename and truncation

**Found by:** An independent tester of clients and connectors, a model.

**Symptom:** A killed gateway lost changes that an NFS client never repeats.

**Cause:** `export` relied on renames and truncations to commit by themselves, which they do not with `writeback`.

**Fix:** `export` overrides `writeback`, also in `rollfs tune`. The status shows the effective value.

**Cost:** Such a gateway waits for one commit per write, as with the default options (counted, not measured).

**Test:** `tests/scenarios/regressions/recovery/export_writeback_loses_changes.py`.
