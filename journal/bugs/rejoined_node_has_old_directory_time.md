# A suspect missed the times of scratch files

**Found by:** A tester, a model.

**Symptom:** After a crash of its daemon, a node returned an old time of a directory for 4 to 10 s.

**Cause:** The coordinator sent no batch to a suspect, which a rejoined node is for 2 s, and nothing repeated it.

**Fix:** Batches go to every member. The session delivers them when the link works again.

**Cost:** Five small messages per second are queued for a dead member until its eviction.

**Test:** `regressions/names/rejoined_node_has_old_directory_time.py`.
