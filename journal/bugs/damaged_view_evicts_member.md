# A member took an older view for its eviction

**Found by** the independent tester of the fix for [a damaged view](damaged_view_skips_replay.md), a model.

**Symptom.** With the record of its admission damaged, a healthy node rejoined when the coordinator died, and lost its scratch data.

**Cause.** The election trusted the newest intact record, although the member had installed a later view. The first fix had considered
only a member that is behind the disk.

**Fix.** The election and its fencing use the later of the stored and the installed view.

**Cost.** None.

**Test.** The scenario `damaged_view_evicts_member`.
