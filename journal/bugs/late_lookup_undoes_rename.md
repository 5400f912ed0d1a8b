# A directory kept its old path after a rename that overlapped its first lookup

**Symptom.** `RemoteRenameTest.PathFollowsARenameThatOverlapsTheFirstLookup` failed 21 of 100 runs on saturated CPUs.

**Cause.** The caller of the lookup processes its reply itself. If it ran only after the daemon had looked up the new name,
its `d_splice_alias` moved the dentry back.

**Attempts to reproduce it.** Eight spinners on the test's two CPUs: 0 of 20 runs failed. A real-time task on the caller's CPU, with the daemon
stopped until the LOOKUP was queued: 0 of 4 trials, because a rename already waits for a reply that has a name or attribute timeout. After a
listing, on a volume with ACLs, the reply has neither: 4 of 4 failed.

**Fix.** The first lookup of a move waits for the kernel's lock of the old parent, which such a caller holds.

**Cost.** One notification per followed rename.

**Test.** The scenario `late_lookup_undoes_rename`.
