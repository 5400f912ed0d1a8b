# Slow links prevent snapshots

**Found by:** An independent tester, a model.

**Symptom:** With round trips of 250 ms, `snapshot create` fails after 9 attempts.

**Cause:** Each member holds its changes for a fixed 500 ms.

**Fix:** None yet. A longer hold needs a change of the protocol.

**Cost:** None.

**Test:** `known_issues/backup/slow_links_prevent_snapshots.py`.
