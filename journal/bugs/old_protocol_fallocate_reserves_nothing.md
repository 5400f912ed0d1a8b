# Under protocol 1.1, fallocate reserved nothing

**Found by.** An independent tester, a model.

**Symptom.** `posix_fallocate` succeeded, and a write to its range later gave `ENOSPC`.

**Cause.** Without unwritten extents, the call only checked the free space.

**Fix.** It fills the holes with zeros, and then sets the size. `FALLOC_FL_ZERO_RANGE` gives `EOPNOTSUPP`, as does a
reservation past the end of the file, where 1.1.1 accepts no extent. Nodes of the earlier releases still reserve
nothing. The first version had [three bugs](large_fallocate_zeroes_remote_data.md).

**Cost.** The zeros are written under the inode lock, so every other call on the file waits for as long as that takes.

**Test.** The scenario, `PreallocationTest.OlderProtocolWritesZerosOrFails` and
`.CrashWhileWritingZerosLeavesTheFileEmpty`. The cluster simulation accepts that `EOPNOTSUPP` under protocol 1.1, as a
call without an effect.
