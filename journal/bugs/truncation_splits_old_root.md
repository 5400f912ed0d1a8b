# A truncation of a file of release 1.2.0 aborted the daemon

**Found by.** An independent reviewer of the fixes, a model.

**Symptom.** `check failed: !ranges_.empty()` for a file with 18 extents, one of them unwritten.

**Cause.** A regression of [the spare entry](full_volume_overwrite_enospc.md). Any change split a leaf that an earlier
release had filled, also a truncation, which reserves no block for the root.

**Fix.** A cached tree that has met such a leaf splits and joins its nodes by capacity alone. Splitting only when the
extent count grows was rejected: an overwrite on a full volume adds extents temporarily, and must get its node back.

**Cost.** Appends to such a file can take extent nodes from the reserve, as in 1.2.0.

**Test.** `tests/scenarios/regressions/space/truncation_splits_old_root.py`.
