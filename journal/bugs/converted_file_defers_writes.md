# A file from format 1 followed the durability of its directory

**Found by:** An independent tester, a model.

**Symptom:** The manual says that the mount alone decides for such a file. Its appends were deferred on a mount with `durability=write`, and lost in a kill.

**Cause:** The rule relied on a missing last parent, which the conversion stores in every file.

**Fix:** A regular file from format 1 has flag 12, which only directories used and which 1.3.0 keeps. The flag of a removed link would have had the same effect,
but makes a repair distrust the last parent. Nothing distinguishes the files that 1.3.0 has converted, so they still follow their directory.

**Cost:** None.

**Test:** `tests/scenarios/regressions/recovery/converted_file_defers_writes.py`.
