# The name of a file hid its lost stores

**Found by:** An independent tester, a model.

**Symptom:** An ordinary file named `frame0-shm` stayed readable after its job had exited with 0 and lost stores.

**Cause:** The index of SQLite and the lock file of LMDB are never marked, since those libraries rebuild them. The header of a new one can be among the lost stores, so the name sufficed.

**Fix:** Without such a header, the directory must also have the database: the `-wal` file of SQLite, or a data file with the meta page of LMDB.

**Cost:** One lookup after such a loss.

**Test:** `regressions/mapping/shared_memory_name_hides_lost_stores.py`.
