# A remote truncation raised SIGBUS on a detached mount

**Found by:** The reviewer of the late fixes, a model.

**Symptom:** After `umount -l`, a load within the file failed beside three appenders.

**Cause:** The SETATTR of [truncation_starves_page_reads](truncation_starves_page_reads.md) needed a mountpoint.

**Fix:** It also opens the file through `/proc`, as a refetch does. A daemon without root still cannot send it for
another user's file.

**Cost:** None.

**Test:** `tests/scenarios/regressions/mapping/detached_mount_truncation_sigbus.py`.
