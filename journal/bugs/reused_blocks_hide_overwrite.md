# An overwrite into the same blocks reached a running program

**Found by:** The reviewer of the mapping fixes, a model.

**Symptom:** It printed the new file's constant. [fenced_program_overwritten](fenced_program_overwritten.md) was
incomplete.

**Cause:** A truncation frees blocks that the next copy gets again.

**Fix:** The checksum of [touched_program_gets_sigbus](touched_program_gets_sigbus.md). A file with the same size and
blocks is still missed if it also has the same first MiB, which contains the build ID ([more](restored_time_hides_overwritten_program.md)).

**Cost:** None further.

**Test:** `tests/scenarios/regressions/mapping/reused_blocks_hide_overwrite.py`.
