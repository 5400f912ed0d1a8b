# The new owner got EPERM after a remote chown

**Found by:** Listed among the open faults of 1.2.0. A model reproduced it.

**Symptom:** The three calls failed on a descriptor that was already open.

**Cause:** `inode_owner_or_capable` uses the stored owner, and sends no request.

**Fix:** A `chown` sends the file's watchers a shrink to the current size, which 1.2.0 accepts too. Each calls
`statx` through its mount before it replies, and waits for at most 1 s. Directories, `O_PATH` descriptors,
cached names of files that are not open, and protocol 1.1 have no watchers, so the refusal remains there until
the next `stat` or lookup.

**Cost:** By count: one commit and one round trip for the `chown` of a file that another node has open, and
one lock request per watcher.

**Test:** `tests/scenarios/regressions/permissions/new_owner_gets_eperm.py`.
