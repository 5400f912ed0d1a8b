# F_GETLK reports a process for an open file description lock

**Found by:** A model that read the documented limits and open faults. Another model reproduced it.

**Symptom:** `F_GETLK` reports the caller's pid instead of -1 for a local OFD lock.

**Cause:** The lock keeps the ID of the process that set it, and FUSE requests do not state the kind of a lock.

**Fix:** None is possible in the daemon. `convert_fuse_file_lock` passes the ID of the reply through `find_pid_ns`, which gives 0 for -1, and copies no flag.
`locks_translate_pid` returns -1 only for `FL_OFDLCK`, which comes from the query: `F_OFD_GETLK` gets -1 for every lock, and `F_GETLK` for none.
The daemon could report 0 instead, which is as wrong, by reading the system call of every lock request.

**Test:** `tests/scenarios/known_issues/records/getlk_reports_pid_of_ofd_lock.py`, an expected failure.
