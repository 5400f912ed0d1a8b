# A read-only SQLite client missed a commit

**Found by:** An independent tester, a model.

**Symptom:** After the death of a writer's node, a connection with `readonly_shm=1` omitted rows whose COMMIT had returned.

**Cause:** Only a node with an `O_RDWR` descriptor recovered the index.

**Fix:** Each page READ of a file with a byte-range lock on that node now recovers it. A client that cannot write the index then gets an error from SQLite,
until one that can has rebuilt it.

**Cost:** None without a failure.

**Test:** `regressions/mapping/sqlite_read_only_reader_misses_commit.py`.
