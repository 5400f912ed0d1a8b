# `sendfile` copied a file that had lost all its data as empty

**Found by:** An independent tester, a model.

**Symptom:** `sendfile`, `splice`, `copy_file_range`, `shutil.copyfile` and `rsync` succeeded with 0 bytes, where `read` gave `EIO`.

**Cause:** The marked file had size 0, and the kernel ends those calls at its cached size without a request.

**Fix:** [A marked file is never empty](tar_archives_lost_file_as_empty.md).

**Cost:** See there.

**Test:** `tests/scenarios/regressions/recovery/sendfile_copies_lost_file_as_empty.py`.
