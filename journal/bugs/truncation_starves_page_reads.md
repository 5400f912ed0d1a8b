# A remote truncation of a busy log raised SIGBUS

**Found by:** The reviewer of the size and append fixes, a model.

**Symptom:** On a node with two appenders, a load got `SIGBUS`, and `sendfile` stalled for 13 to 35 s. A regression
of [shrink_leaves_old_size](shrink_leaves_old_size.md).

**Cause:** An append takes the cached size as its offset, and its reply raises the size to that offset again.
Overlapping appends thus undid every refetch, for which short page READs wait.

**Fix:** If a refetch for a page READ leaves the size too large, a worker sends a SETATTR that changes nothing.
Sending it after every such append [stalled the appends](truncation_stalls_appends.md).
It holds the lock of the inode, so its
size is stored between two appends. Delaying WRITEs would not help, since they already have their offsets. A daemon
without root can do this only for files that its user owns.

**Cost:** By count: at most one SETATTR per repeated refetch for a page READ.

**Test:** `tests/scenarios/regressions/sizes/truncation_starves_page_reads.py`.
