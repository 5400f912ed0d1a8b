# `rollfs orphans` omitted a node with many holders

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** With 65 processes that held 500 unlinked files, the node was reported as not answering.

**Cause:** The answer exceeded the 1 MiB of a call, or the scan of `/proc` its 2 s.

**Fix:** The answer is bounded, and names the first process of each file before the second of any. The scan stops after
1.5 s. Either sets `is_truncated`.

**Cost:** None.

**Test:** `orphans_answer_too_large`.
