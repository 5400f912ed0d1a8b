# Unsteady tests

Five tests of 1.3.0 had failed rarely. We ran them on that release beside builds and other clusters, at a load average of about 140 on 32 cores.

| Test | Failures |
|---|---|
| `DaemonAffinityTest` | 0 of 60 |
| `FileHandleTest.*WhileAnotherNodeMovesIt` | 0 of 100 |
| `directory_rename_estale`, `parent_chown_breaks_getcwd`, `ring_read_into_unwatched_pages` | 0 of 20 each |

So their causes are not confirmed. [A move now waits longer](bugs/locked_parent_detaches_mount.md) for a locked parent, which may cover the old path of `getcwd`.

`contended_renames` asserted the absence of [an open bug](bugs/exchange_in_one_parent_gives_estale.md).

Three tests became unsteady through new fixes, and each showed a bug of the product:

| Test | Cause |
|---|---|
| `CopiedWriteBackTest.DropOfDirtyPagesFailsMsyncOnlyAfterADirectRead`, 290 of 600 runs | An `fsync` that reported a loss no longer waited for the running scans |
| `uninspectable_group_member_refused` | The new check of `truncate` refused a permitted caller with unknown credentials |
| `punch_marks_read_only_mapping_lost` | [A scan of `/proc` timed out](bugs/punch_marks_read_only_mapping_lost.md) |

On a fresh machine, the packages of the tests could upgrade the system's headers after the build. They are now installed
first, and a changed package removes the precompiled headers.

## A session in the test's process

`AttributeCoherenceTest.SeekToTheEndSeesGrowthAlthoughItsReplyIsDiscarded` hung in 3 of about 1,600 runs under load. Its page fault overlaps a size update, so the kernel
repeats it with the address space locked for reading. A starting or ending thread then queues for that lock, and the session's `FUSE_NOTIFY_STORE` queues behind it.
A real daemon has its own address space. The load now runs in a child, and 1,600 runs passed. While it hung, tests that read `/proc` hung too.

`NodeFailureTest.FencedNodeWritesNothingAfterItResumes` required a write that the disk rejects. A node now checks its key after a pause, and sent none in 7 of 20 runs.
The first guess, a heartbeat from before the pause, was wrong. The test accepts either refusal, and still asserts that nothing is written.
