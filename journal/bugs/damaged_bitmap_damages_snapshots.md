# fsck called intact snapshots damaged beside a damaged bitmap

**Found by** a tester, a model.

**Symptom.** It reported lost copies, which its repair then found intact.

**Cause.** The check skips the records of a group whose record bitmap or header is damaged, so it missed their links to the copies.

**Fix.** It judges the snapshots only if it has scanned every group. The check after the repair does.

**Cost.** Real damage to a snapshot shows only after the repair of such a group, so diffs from the snapshots before that repair compare all files.

**Test.** `SnapshotFsckTest.DamagedBitmapDamagesNoSnapshot`.
