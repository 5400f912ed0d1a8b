# Mounts are detached when their own node and others rename the directories above them

**Found by:** A tester (a model), with random renames on three nodes and no fault.

**Symptom:** A mount below a renamed directory disappears, so later writes go to the covered directory. The scenario showed it in 16 of 20 runs, and in 3 of 3 with 1.3.0.

**Cause:** Five traces of the lookups and pins showed two causes.

- In an exchange, a dentry first moved to a temporary name in its *new* parent, which needs the kernel's rename mutex. Each failed attempt pruned unused dentries, so the kernel could forget that parent,
  and the temporary name was pinned under an identifier that no longer existed. The failed move then unpinned the old name, although the dentry still had it, and the move of the other directory invalidated it.
- After a local rename, its target could also be in the pin of a directory whose move was pending. The older pin answered, which failed the revalidation of the renamed dentry.

**Fix:** The temporary name is in the *old* parent, which the dentry keeps in use, and which needs no mutex. A failed move keeps its names, and passes its pin to the next attempt.
A name in several pins belongs to the directory that a local rename has last moved there.

**Still open:** The causes that [remain for an overdue move](overdue_move_detaches_mount.md). The random scenario can reach them, so it stays an expected failure. It failed in 1 of 50 runs on saturated CPUs,
and in 5 of 30 traced runs of 60 s. Of three such traces, one showed an overdue move, one a failed lookup of the temporary name, and one a move onto a name that another dentry seemed still to have.

**Cost:** While the move of an exchange waits for the mutex, `getcwd` shows the temporary name instead of the old one. By count: no more work without a failure. After one, path walks in the parent wait for up to 7 further attempts.

**Test:** `regressions/names/exchange_with_unused_directory_detaches_mount.py` for the first cause, and `known_issues/names/concurrent_renames_detach_mount.py` for both.
