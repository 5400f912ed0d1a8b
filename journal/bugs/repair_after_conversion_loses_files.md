# The online repair missed the files of a bucket that was damaged in format 1

**Found by** an independent tester, a model.

**Symptom.** After the conversion and a successful `scrub --repair`, the 40 files of the bucket had no name.

**Cause.** The conversion had not reached them, so they had no last parent.

**Fix.** [The count of names](online_repair_loses_once_linked_file.md) finds them, and they go to `lost+found`.

**Cost.** That of the count.

**Test.** `tests/scenarios/regressions/damage/repair_after_conversion_loses_files.py`.
