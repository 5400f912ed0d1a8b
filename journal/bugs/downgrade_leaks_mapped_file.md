# A live return to an older release leaked open files

**Found by:** The reviewer of the checkers, a model, in the rolling upgrade run.

**Symptom:** `leaked_space` in every mixed-version run, with up to 138 MB. `rollfs orphans` listed the files without a process.

**Cause:** [As in an upgrade](upgrade_leaks_mapped_file.md), the lookup count of a file with cached pages and an `O_RDWR`
descriptor included a reference of `WritablePages`. Only a successor with 1.2.1 corrects such a count.

**Fix:** The predecessor omits that reference from the saved count.

**Cost:** By count: at most one map lookup per inode in a handover.

**Test:** `tests/scenarios/regressions/upgrade/downgrade_leaks_mapped_file.py`.
