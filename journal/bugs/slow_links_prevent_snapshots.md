# Slow links prevent snapshots

**Found by:** An independent tester, a model.

**Symptom:** With round trips of 250 ms, `snapshot create` fails after 9 attempts.

**Cause:** Each member holds its changes for a fixed 500 ms.

**Fix:** If the two steps before the hold show slow links, the creator repeats the Hold request every 100 ms, and each one extends the hold. One that finds the hold expired fails, so a last one
after all members have entered the epoch replaces the creator's own timing as the proof. No message changes. Release 1.3.0 refuses a repeated step, so beside it such an attempt fails as before.

A longer fixed hold was rejected: each member that stops answering would stall all changes for that long, on fast links too.

**Cost:** None on fast links. On slow ones, changes wait for three round trips, and after a failure for up to 10.5 s.

**Test:** `regressions/backup/slow_links_prevent_snapshots.py`, and `SnapshotCreationTest.RenewsTheHoldsOnSlowLinks` and `.RetriesAfterAGapBetweenRenewals`.

**Still open:** with round trips of 400 ms, about one creation in ten fails on a loaded machine with `a node is unreachable or awaits its recovery`. The first runs passed, so the bug was wrongly taken for fixed.
From reading: a link counts as failing after 400 ms of silence, and each further failure of a suspect renews its probation.
The expected failures are `known_issues/stalls/very_slow_links_prevent_snapshots.py`, which can miss the bug, and beside 1.3.0 `known_issues/upgrade/old_member_prevents_snapshots_on_slow_links.py`.
