# After any failure, removed files freed no quota for 25 s

**Found by:** An independent tester, a model.

**Symptom:** A write to an empty tree gave `EDQUOT`.

**Cause:** Only a lack of space ended the revocable grace period.

**Fix:** The collection of [unlink_then_create_gives_edquot](unlink_then_create_gives_edquot.md) ends it too, and the call first waits for the delivery of claims. The first version ignored orphans that waited for claims; they wake only at the next probe of the disk, and the script still failed.

**Cost:** A refusal within 4 s of a failure waits until then.

**Test:** `tests/scenarios/regressions/space/grace_period_gives_edquot.py`.
