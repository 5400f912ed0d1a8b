# `cp` cannot restore a file whose inode is damaged (open)

**Found by** an independent tester, a model.

**Symptom.** `cp BACKUP FILE` gives `EIO`. `rm` before it, or a `rename` over the file, works.

**Cause.** Only an unlink and a rename handle a damaged inode.

**Fix.** None. The proposal was to let `open` with `O_TRUNC` replace the entry, but `cp` never calls it: its message is `cannot stat`. To get past that, `stat` would have
to invent an owner and a mode, or deny that the name exists. Both are wrong answers, and a backup would then skip the file silently.
For callers without a `stat`, the file's permissions are lost, so nothing tells who may truncate it. That part was not tried.

**Cost.** None.

**Test.** `tests/scenarios/known_issues/repair/damaged_inode_refuses_truncating_open.py`, an expected failure.
