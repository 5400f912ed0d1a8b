# Stores on a node of 1.1.1 are not visible at once

**Found by.** Listed as a known fault; an independent tester, a model, wrote the scenario.

**Symptom.** 100 of 100 reads on another node missed the last store of a mapping on 1.1.1.

**Cause.** That release dirties pages under a shared lock, and merges them after a revocation has ended
([design](../shared-mappings.md)).

**Fix.** None; no attempt was built. A reader could take each inode lock in EX to force the write-back, but no
message tells it whether a merge follows, so it could only wait for a guessed time. A refusal would have to
cover every file that such a node has cached, since no message names its mappings. Upgrade the nodes that
write through shared mappings first.

**Cost.** None.

**Test.** `known_issues/mixed_release_mapping.py`.
