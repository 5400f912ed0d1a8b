# One unreadable inode kept the conversion from ending

**Found by** an independent tester, a model.

**Symptom.** The coordinator retried it each second, forever.

**Cause.** The scan of the records returned the error of its whole batch.

**Fix.** It bisects the read, and skips only the unreadable records.

**Cost.** None without an error.

**Test.** `tests/scenarios/regressions/damage/unreadable_sector_stops_conversion.py`.
