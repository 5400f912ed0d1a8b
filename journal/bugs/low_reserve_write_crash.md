# A write to preallocated blocks aborted the daemon while the reserve was low

**Found by.** An independent tester, a model.

**Symptom.** `check failed: node.children[index] != nullptr` in `ExtentTree::find_in`.

**Cause.** `fill_unwritten_extents` staged blocks from the start of an extent without loading the leaf before it, which
`choose_goal` reads.

**Fix.** It loads that leaf. The other callers of `stage_blocks` already do.

**Cost.** At most one more read per filled extent.

**Test.** `tests/scenarios/regressions/space/low_reserve_write_crash.py`.
