# A slow `process_vm_writev` into a mapping lost its data

**Found by:** An independent tester, a model.

**Symptom:** The call waited 70 s for its source, while another node called `stat` on the target. All calls succeeded, and the file had zeros.

**Cause:** That of [the slow read](slow_read_into_mapping_lost.md).

**Fix:** The same.

**Cost:** The same.

**Test:** `regressions/mapping/mapping_store_by_other_process_lost.py`.
