# Under protocol 1.1, the position after an uncontended append is wrong (open)

**Found by:** The reviewer of the checkers, a model, with `bench history`.

**Symptom:** 424 `wrong_position` in 20 s on 3 nodes, and no other violation. The reported positions were above 2^62. Release 1.2.0
gave 288, and also lost 153 appends.

**Cause:** The [kernel computes the position](append_position.md) from its cached size. Protocol 1.1 sends no sizes, so the daemon
[inflates](../../docs/design/open-files.md#inflated-sizes) that size whenever another node can change the file.

**Fix:** None. The failed attempt for contended appends applies here too. Finalize, or call `lseek` with `SEEK_END`.

**Cost:** None.

**Test:** `tests/scenarios/known_issues/old_protocol_append_position.py`.
`MountedHistoryTest.FindsOnlyWrongPositionsUnderTheOlderProtocol` checks every other rule.
