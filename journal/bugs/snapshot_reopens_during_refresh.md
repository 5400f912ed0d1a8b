# A snapshot reopened its device in the middle of a copy

**Found by.** An independent reviewer of the fixes, a model.

**Symptom.** After a slow copy onto its device, a snapshot listed a deleted file, with blocks of another one.

**Cause.** All sentinels are at the start of the device. The node adopted the new ones while the rest was still old.

**Fix.** No sector shows that a copy has ended. So the node reopens a changed device only if that has a later view whose
writer holds its reservation, as after a mount for writing. A daemon that restarted after a crash had no earlier state
to compare with, so the recovery memory now has the epoch and a digest of the sentinels.

**Cost.** After any copy onto its device, also an atomic one, a snapshot gives `EIO` until it is mounted again. The manual
used to promise the new state instead.

**Test.** `tests/scenarios/regressions/damage/snapshot_reopens_during_refresh.py`. The reviewer's version expected the new
state without a new mount. `snapshot_restarts_during_refresh` covers the crash.
