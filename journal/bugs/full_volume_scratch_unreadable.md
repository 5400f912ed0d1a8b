# On a full volume, cached scratch data was unreadable after a crash

**Found by.** An independent tester who reviewed [the scratch journal](daemon_crash_loses_scratch_data.md), a model.

**Symptom.** Reads of the unlinked files gave `EIO` until space was freed, and the rejoin took 10 s longer.

**Cause.** The blocks that were reserved for the data are free after the adoption, and another writer took them.

**Fix.** A recall of the pools makes each node write its cached data, and cache none for 60 s. The rejoin does not wait
for data that lacks space.

If the volume first fills during the restart itself, the reads still give `EIO` until space is freed; the data is then
intact. Dirty blocks without a reservation would fail the next downconversion, and an adopter has no message with which
to pass a reservation on.

**Cost.** Scratch writes commit for 60 s after a recall.

**Test.** The scenario. `known_issues/recovery/fenced_scratch_unreadable_on_full_volume.py` is an expected failure for a node that is paused while the volume fills.
