# Stores to mapped holes never finished on fragmented free space

**Found by.** A lead of an independent tester, reproduced by the developer of the fix; both are models.

**Symptom.** A process that stored to 200 MiB of holes was still running after 10 minutes.

**Cause.** By reading: reservations for holes congest the slot table, [as cached scratch data
did](fragmented_pool_enospc.md).

**Fix.** Above 2,048 reserved holes in as many fragments, a further reservation recalls the mapped files of the node,
whose write-back releases theirs.

**Cost.** On such free space, mapped files are written back after every 8 MiB of holes.

**Test.** `tests/scenarios/regressions/space/fragmented_mapping_enospc.py`.
