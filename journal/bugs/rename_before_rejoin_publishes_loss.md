# Another node renames a file with lost writes before its writer's rejoin

**Found by:** The model that fixed [remote_rename_publishes_loss](remote_rename_publishes_loss.md).

**Symptom:** The `rename` succeeds, and publishes the incomplete file.

**Cause:** Only the writer's node knows of the loss, and it can flag the inode only at its rejoin.

**Fix:** None was built. A record before the first deferred write would cost the commit that `writeback` exists to omit. One from
`open` to `close` would fail intact files after each crash.

**Cost:** None.

**Test:** `known_issues/rename_before_rejoin_publishes_loss.py`, an expected failure.
