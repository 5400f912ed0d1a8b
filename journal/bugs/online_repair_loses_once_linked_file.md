# The online repair left a file without a name, and succeeded

**Found by** an independent tester, a model.

**Symptom.** A file once had a second link in another directory. After `scrub --repair` of the bucket with its only name, it had none, and nothing reported that.

**Cause.** The repair selected files by their last parent, which is only a hint.

**Fix.** The repair counts the names of all inodes (`NameCounter`), and checks each one that has too few again under locks (`recover_names`).
A name goes to the repaired directory only if the inode proves that it was there, and otherwise to a private `lost+found`.

The count runs beside renames, so it is not exact, and safety does not depend on it: a name without such a proof raises the link count.
Two other designs were rejected on paper. Counting the buckets of the record scan also counts leaked ones, which hides lost names. Trusting the count of an
unchanged inode fails for a `cp -al` into a new directory that is renamed during the count, and the error would be a link count that is too low.

The random test found three mistakes in the first version. An erased directory inode gives `ESTALE`, like a freed one, so its files were named twice. A repair
that failed for a damaged `lost+found` kept the scrub from checking the root again, and so from recreating it. Two links in one stale bucket both passed for one missing name.

**Cost.** Each repair of a directory lists all directories under their locks, and holds 24 bytes per inode (counted, not measured on a large volume). Ordinary calls are unchanged.

**Test.** `tests/scenarios/regressions/damage/online_repair_loses_once_linked_file.py`,
`OnlineRepairTest`, `ConcurrentRepairTest` and `RandomRepairTest`, which passed 2,000 seeds of three rounds of damage.
