# SQLite lost rows beside a node of 1.1.1

**Found by.** Listed as a known fault; an independent tester, a model, wrote the scenario.

**Symptom.** 3 to 12 of 200 committed rows were lost without a fault, while writers on 1.1.1 and 1.2.0 took
turns.

**Cause.** Release 1.1.1 publishes its stores only after it has released the inode lock, so the other writer
read an old index.

**Fix.** An exclusive `fcntl` lock within bytes 120 to 127 of
a mapped file fails with `ENOLCK` while a member before 1.2.0 holds a
shared lock on byte 128, as each SQLite connection does. SQLite reports `SQLITE_BUSY`. This is an
error, not the right result: in the scenario, the 100 inserts of the new node fail. Its readers can still
[miss recent commits](mixed_release_mapping.md), and writers on 1.2.0 or a second node of 1.1.1 still lose
rows.

**Cost.** While such a member exists, one query of each old holder for each of those locks (counted).

**Test.** `regressions/mixed_release_sqlite_loss.py`, which takes 216 s because each refused insert waits for
its timeout.
