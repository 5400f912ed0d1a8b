# `link` of a name that keeps being replaced gives `ENOENT` during live upgrades

**Found by:** An independent tester, a model.

**Symptom:** With 7 upgrades per second, 9% to 45% of the calls fail, about one for every two upgrades.

**Cause:** `may_linkat` checks the permissions of the source. Around a handover, a LOOKUP gives no attribute timeout, so
that check sends a GETATTR. If the file has been replaced by then, the reply has the link count 0, and `vfs_link`
refuses the call without a request. A trace showed 30 such replies for 29 failures, and no LINK that failed.

**Fix:** Five causes hid each other, so two earlier attempts, the third and fourth row, had shown no effect. None needs the caller's system call.

| Step | Failed calls |
|---|---|
| The kernel discards a GETATTR reply with the link count 0 of a closed file. `stat` still returns that reply | 45%, as before |
| The worker, which stores the permissions after each upgrade, gets the count 1 for such a file while it has a name | 33%, now with `ESTALE` |
| A handover waits for the repetition of a LINK, which the successor would take for a first attempt | 0.6 to 1.6% |
| The successor also postpones the names of removed files that it inherits | 0.3 to 1.1% |
| A first LINK that is executed again, after the daemon has read an inherited owner, does not count as its own repetition | 0 of 1,772 |

**Cost:** Each `fstat` of an `O_PATH` descriptor of a removed file sends a request. A handover can take 1 s longer after a `link` that fails.

**Test:** `regressions/names/replaced_name_link_gives_enoent.py`.
