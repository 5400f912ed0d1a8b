# Under protocol 1.1, fallocate reserved nothing

**Found by.** An independent tester, a model.

**Symptom.** `posix_fallocate` succeeded, and a write to its range later gave `ENOSPC`.

**Cause.** Without unwritten extents, the call only checked the free space.

**Fix.** It fills the holes with zeros. It gives `EOPNOTSUPP` past the end of the file, where 1.1.1 accepts no extent,
and for over 1 GiB, which would lock the inode for too long. Nodes of the earlier releases still reserve nothing.

**Cost.** The zeros are written. Above 1 GiB, glibc makes one `write` per block.

**Test.** The scenario and `PreallocationTest.OlderProtocolWritesZerosOrFails`. The cluster simulation accepts that
`EOPNOTSUPP` under protocol 1.1, as a call without an effect.
