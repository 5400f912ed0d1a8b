# After a rollback, masters sent a message type of protocol 1.2

**Found by:** An independent tester of upgrades, a model.

**Symptom:** A 1.1.1 node that mounted in a vacant slot after a rollback logged `lock message has unknown type 9`.

**Cause:** The feature was checked when the `ViewNotice` was scheduled. The flag of a vacant slot survived the rollback.

**Fix:** `LockRouter::send_to_client` checks the active version when it sends.

**Cost:** None.

**Test:** `tests/scenarios/regressions/upgrade/view_notice_after_rollback.py`.
