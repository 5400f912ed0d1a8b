# `sync FILE` changed an existing snapshot

**Found by:** An independent tester, a model.

**Symptom:** After the loss of the live file was accepted, an older snapshot served the partial file as good data on some nodes.

**Cause:** The lost offset was changed in place, as a field that no snapshot reads.

**Fix:** `Inode::set_lost_offset` copies the record for the snapshots. An acceptance, a truncation and the withdrawal at a rejoin all use it. A
node also records no intent in a record that a snapshot still reads, which could happen if a snapshot overtook a long truncation.

**Cost:** One copy of the record for each mark that ends under a snapshot (counted).

**Test:** `tests/scenarios/regressions/recovery/sync_unmarks_lost_data_in_snapshot.py` and `DeferredWriteTest.SnapshotKeepsAnIntentThatIsWithdrawn`.
