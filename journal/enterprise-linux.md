# Enterprise Linux 9

Release 1.1.1 could not start there: it needed glibc 2.36, four libraries that EL9 lacks, and io_uring, which
9.0 to 9.2 do not build and later releases disable. Line numbers are those of AlmaLinux 9.8.

## The I/O interface

| Option | Result |
|---|---|
| io_uring, with a fallback | Two implementations of the fencing guarantees, of which CI would favour one |
| AIO, submitted by the event loop | `io_submit` sleeps while the queue is frozen or has no tag, which would stop the lease |
| The same with `RWF_NOWAIT` first | A write of several bios can fail halfway. Not tried |
| A thread per command, with `pwritev2` | Up to 152 threads, and three wakeups per command |
| AIO, submitted by one thread per queue | Chosen. Two threads, and two wakeups per command or batch, where io_uring had one |

`RWF_DSYNC` still becomes `REQ_FUA` (`dio_bio_write_op`), and each command holds the file, and so the host
lock (`iocb_destroy`). No latency was measured.

A killed daemon now stays until its commands have completed, with its sockets open, because `exit_aio` runs
before `exit_files`. With io_uring it stayed only while a thread was in `SG_IO`, which probably explains why
`san-test.sh iscsi` once waited in vain for the process to vanish. The test now waits for its executable link
to vanish, and still requires the host lock to be busy.

## Libraries

A second build against a sysroot would double the time of `make package`, and ship objects that no test ran.
The objects are linked again instead, so a newer function fails that link. It found `epoll_pwait2`, `fsopen`,
`fsconfig` and `fsmount`, which now go through `syscall`, and `arc4random` in the static libstdc++. All system
calls of the daemon are in Linux 5.11, and in the table of 9.0.

EL9 has no ISA-L, and neither Debian nor conda-forge has a static one. Both packages therefore hold Debian's
`libisal.so.2`, which needs glibc 2.14, in `/usr/lib/rollfs`. The executable searches `$ORIGIN/../lib/rollfs`, for an
unpacked package, and then `/usr/lib/rollfs`, for a copy of the executable alone. dpkg and rpm replace the library by
renaming, so a running daemon keeps the one that it has mapped. The cost is that a fix in ISA-L needs a new package.

A CRC32C of our own, with SSE 4.2 and PCLMUL, was tried and removed. It needed processor detection and a fallback,
and was 1.7 times slower for a block. Best of 200, on an EPYC:

| Bytes | ISA-L | Own |
|---|---|---|
| 64 | 22 ns | 8 ns |
| 508 | 50 ns | 29 ns |
| 4,092 | 121 ns | 211 ns |
| 1 MiB | 20 us | 52 us |

## Shared mappings

`fuse_file_mmap` refuses `VM_MAYSHARE`, which a read-only `MAP_SHARED` has too, whenever the descriptor has
`FOPEN_DIRECT_IO` (`fs/fuse/file.c:2457`; the same in 9.0 and 9.9). The same flag is all that keeps `read` out
of the page cache (`file.c:1635`). It is fixed by the reply to OPEN, before any `mmap`, and `mmap` sends no
request. So a descriptor can be mapped only if its reads are cached. Those copy folio by folio without a lock
(`mm/filemap.c:2635`, `2696`), and an invalidation does not wait for them. That tears reads, which P5 forbids:
[9 in 41,602](page-cache.md) when it was tried.

| Attempt | Why not |
|---|---|
| Cache only descriptors with `O_RDONLY`, or files that are old or not writable | Another node can write the file later |
| Fail the READ that continues a call from before the write | Another thread can refill the page first, and then no READ is sent |
| Cache only descriptors with `O_DIRECT`, whose reads bypass the cache | `F_SETFL` clears it without a request, and programs that map do not set it |
| `FUSE_AUTO_INVAL_DATA` without cached attributes, and writers that wait for running reads | Only the start of a read is reported. Its end would have to be polled in `/proc`, and a stopped reader would stall every writer |
| A mount option | It would permit torn reads |

So the call keeps failing with a clear error. A mount of a volume that cannot change could use the cache safely.

## The guests

The kernels were built from the AlmaLinux sources with a minimal configuration. EL9 does not build 9p, which the
test needs, so that took local patches; FUSE, AIO, the block layer and SCSI were unchanged.

With the executable of the RPM and glibc 2.34, at several commits, `iscsi` passed in 3 of 6 runs on 9.8 and in its one
run on 9.0. In the other three a request never returned. When a further run reproduced that, a node kept the
inode lock of a file of the `permission` workload for good. Chaos runs without a block device have such a hang too.
`multipath`, `slow-write`, `stale-key`, `failed-path` and `offline` each passed once on 9.8.

Of the 142 tests of `fuse_test` on 9.8, 126 passed, 13 were skipped for `MAP_SHARED` or attributes in LOOKUP replies,
and 3 failed. They close a file while another call on it is blocked, and `fuse_flush` takes the inode lock there.
The stack shows that for `PermissionRaceTest.OpenObeysNewPermissionsDuringFallocate`. It is inferred for
`KilledCallerTest.HandledSignalGivesNoError` and `RequestMemoryTest.KilledCallerEndsAlthoughItsInterruptIsUnread`.
