# An unmounting member did not adopt the slot of a dead node

**Found by.** An independent tester, a model.

**Symptom.** Shared scratch directories stalled until the end of an unmount that freed a large file, for up to 59 s.

**Cause.** The unmount ended the scan for vacant slots first, but the other members still assigned slots to that node.

**Fix.** The unmount waits for its orphans and returns their blocks to the groups before it ends the scan. Moving only
the first wait did not help, since the return takes most of the time. An unmount that had over about 50 TiB to return
exceeded its 60 s, and was recovered like a crash. After 30 s it now leaves the rest in its slot table, for the adopter.

**Cost.** Up to 0.1 s more for an unmount with orphans that other nodes hold.

**Test.** The scenario and `LargePreallocationTest.UnmountLeavesItsRemovalToAnotherNode`.
