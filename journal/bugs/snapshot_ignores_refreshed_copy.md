# A snapshot kept serving after its device got a newer copy

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** A file had 23 MiB of another file's data.

**Cause.** Both copies had the same view, which was all that the snapshot watched.

**Fix.** It [watches the heartbeats too](snapshot_ignores_resumed_writers.md), which differ between any two copies of a mounted volume.
They are in the first 10 MiB. A refresh that is neither atomic nor in ascending order is noticed only when it reaches them.
The snapshot then [fails until it is mounted again](snapshot_reopens_during_refresh.md).

**Cost.** See there.

**Test.** The scenario `snapshot_ignores_refreshed_copy`.
