# A crash of the daemon ended the wait of a `dup2` for the mark of its lost stores

**Found by:** A tester (a model), as a remainder of [exec_hides_lost_stores](exec_hides_lost_stores.md).

**Symptom:** The daemon of an evicted node crashed during that wait. The job exited with 0, and other nodes read the old content until the rejoin.

**Cause:** The wait ends if another process has a descriptor of the file. A blocked thread of the killed worker had one. `is_mount_worker()` compared the executable of the main thread, which had exited and so had none.

**Failed attempt:** [Recording each failed FLUSH](lost_lock_close_hides_lost_stores.md) did not suffice.

**Fix:** `is_mount_worker()` compares the executables of the threads that have not exited. Each scan of `/proc` for the users of a file shares that function.

**Cost:** One directory listing for each worker that has a scanned file open.

**Test:** `regressions/mapping/crash_releases_waiting_close.py`.
