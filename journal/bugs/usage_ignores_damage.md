# `usage` silently omitted the files of a damaged group

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** The total was 0 bytes instead of 1 MiB, with exit status 0.

**Cause.** The scan discards all problems, because a mounted volume causes transient ones.

**Fix.** It fails if a group header or a record bitmap stays unreadable in three attempts. One would not do: a header can reach home
before a new bitmap sector.

**Cost.** None on an intact volume.

**Test.** The scenario `usage_ignores_damage`.
