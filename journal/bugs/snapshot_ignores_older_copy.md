# A snapshot did not notice a revert to an earlier copy

**Found by.** An independent reviewer of the fixes, a model.

**Symptom.** A file had 23 MiB of another file's data.

**Cause.** The only sentinel of an unmounted volume was the record of the next view, which both copies can share.

**Fix.** Both view records are sentinels.

**Cost.** One more concurrent read of a sector per read and per heartbeat of a snapshot, by count.

**Test.** `tests/scenarios/regressions/damage/snapshot_ignores_older_copy.py`.
