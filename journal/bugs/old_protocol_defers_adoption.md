# An adopter with many orphans never freed those of a dead node

**Found by.** An independent tester, a model.

**Symptom.** Under protocol 1.1, an orphan of 64 MiB was still allocated 70 s after the kill of its node.

**Cause.** Nothing was adopted above 7/16 of the table, which protocol 1.1 cannot extend.

**Fix.** Above that load, the next 256 entries are adopted whenever fewer than 256 such orphans remain. If live nodes
hold that many, the rest still waits.

**Cost.** One scan of the table per batch, and about 1,000 orphans per second by calculation.

**Test.** `tests/scenarios/regressions/upgrade/old_protocol_defers_adoption.py`.
