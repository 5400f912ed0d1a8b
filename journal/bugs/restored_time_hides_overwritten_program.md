# A restored modification time hid the overwrite of a running program

**Found by:** The reviewer of the mapping fixes, a model.

**Symptom:** On disk format 1, a program on a fenced node printed the constant of the file that had overwritten it, with the same blocks and modification time.

**Cause:** Only a new modification time made the daemon [compare the first MiB](reused_blocks_hide_overwrite.md), and `cp -p` can restore that time.

**Fix:** It uses the change time. A time from another release only causes one more comparison.

**Open:** A file with the same blocks and first MiB is still missed. A checksum of the whole file would make each `execve` read all of it, and earlier releases could not take it over in a live downgrade.

**Cost:** On format 1, the next page READ of a running program also reads up to 1 MiB after a `chmod`, `link`, `rename` or `unlink` of its file.

**Test:** `regressions/mapping/restored_time_hides_overwritten_program.py`. `known_issues/upgrade/format_1_misses_overwritten_program.py` is an expected failure.
