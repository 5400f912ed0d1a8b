# `RENAME_NOREPLACE` reported a source that exists as absent

**Found by:** An independent tester, a model.

**Symptom:** While another node exchanged two names, 2 to 4% of the calls gave `ENOENT`.

**Cause:** After a second conflict, the LOOKUP of the target is answered with `ENOENT`, so that the kernel sends the
RENAME. The daemon told the target by the record of the thread's retry, which can be left from an earlier call with the
names in the other order.

**Fix:** Only the arguments of the system call identify the target. If both paths end in the same name, they do not, and
the LOOKUP gets `ESTALE`.

**Cost:** By count: one more read of the caller's memory for each inspected `RENAME_NOREPLACE`. Between equal names, a
call that other nodes overtake twice gives `ESTALE`.

**Test:** `regressions/names/noreplace_rename_gives_false_enoent.py`.
