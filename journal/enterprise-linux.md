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

So the call keeps failing with a clear error, with two exceptions. A snapshot cannot change, so its descriptors use the cache.
And a private mapping that is never written has the same pages as a shared one, so `librollfs-mmap.so` repeats a refused
`mmap` of an `O_RDONLY` descriptor with `MAP_PRIVATE`.

## The guests

The first runs used minimal, patched builds of 9.0 and 9.8. `iscsi` hung in 3 of 7, on an inode lock of the `permission`
workload, until `a6c67bf` fixed [such a deadlock](permission-checks.md#refusals). No run below hung in rollfs.

These use the unpatched source of 9.8, with its own configuration less unused modules, drivers and tracing, and with io_uring disabled.
The executable is that of the RPM, on glibc 2.34. `iscsi` is the history check on one LIO LUN, through two fencings and a live
upgrade; its mappings are private there. The host had 32 cores, and a load of 30 to 80 from other work.

| Commit | Scenario | EL9.8 | Debian 6.1.197 |
|---|---|---|---|
| `f522731`, `3ce4cfb` | `iscsi`, on the HPET | 0 of 6: 3 with a wrong guest clock, 3 with stalls of 31 to 39 s | 1 of 1 |
| `3ce4cfb`, `e39585f` | `iscsi`, on the TSC | 2 of 4: 1 with stalls of 31 s, 1 crash of the target's kernel | 1 of 1 |
| `24a58a8` | `iscsi`, as below | **7 of 7**, with stalls of 15 to 24 s | 1 of 1 |
| `24a58a8` | `multipath` | | 1 of 1 |
| `e39585f` | `fuse-test` | 141 pass, 25 skipped | The same |
| `e39585f` | `slow-write`, `stale-key`, `failed-path`, `offline`, `tgt`, `nvmet` | | Each 1 of 1 |
| `65d8f47`, `f522731` | `nfs` | 1 of 1 | 1 of 1. `ESTALE` without `-o export` |
| `d8414ed` | `iscsi`, `nfs`, `fuse-test` | Each 1 of 1 | Each 1 of 1 |

No history had a wrong answer, and neither the workload nor a limit changed between the rows. The setup did:

- One guest's clock lost 42.95 s, a whole period of the HPET. NTP samples under load were off by up to 7 ms.
- All guests were in one session, and so shared one CPU weight under autogroup scheduling. A node then made as few as 20 calls/s.
  Each guest now has its own session. The one stall that was examined was on a paused node, and included its pause of 13 s.
  That the emulation caused the stalls is inferred from this, not proven.
- The crash was a double fault with invalid flags after `cmpxchg16b`, presumably a fault of QEMU 7.2.

Three tests of `fuse_test` used to fail because they closed a file while another call on it was blocked. `fuse_flush` takes the
inode lock on these kernels before it sends anything, so they now close later there.
