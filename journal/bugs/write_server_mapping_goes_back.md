# A mapping on a write server showed older data than a read

**Found by:** An independent tester, a model.

**Symptom:** 2 to 5% of the loads returned an older value than the preceding `pread`, while other nodes forwarded their writes.

**Cause:** The server released the inode lock before it invalidated its pages.

**Fix:** It [drops them before the batch](local_write_lets_mapping_go_back.md).

**Cost:** See there.

**Test:** `tests/scenarios/regressions/mapping/write_server_mapping_goes_back.py`.
