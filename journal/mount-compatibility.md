# 32-bit listings, access times, containers and thaws

## 32-bit `readdir`

glibc fails with `EOVERFLOW` at a cookie above 2³¹, and ours have 62 bits. A 32-bit program listed 2 of 1,002 names.

| Option | Result |
|---|---|
| 31-bit cookies for everyone | A directory of a million names has 233 colliding pairs, which breaks `seekdir` and NFS. 1.2.1 would misread open listings after a live return |
| A table of short cookies | Lost in a crash or an upgrade, and needs a bound |
| The upper 31 bits, only for 32-bit callers | Chosen, as in ext4. One read of `/proc` starts each listing |

A reply ends before a collision, so the colliding entries start the next one, where the caller's buffer has room for all of them.

## `relatime`

The kernel leaves access times to the daemon. An update at `open` would count files that nobody reads. One inside a page READ can deadlock, since
the lock conversion waits for locked pages. So direct reads wait for their update, and page reads start it in the background. Other mounts test one flag.

## A container's copy of a mount

The copy keeps the daemon alive, and the next `mount` failed. A second daemon is no option: a real device has one registration per host. Aborting
the connection would fail the container's jobs. Since Linux 5.15, mounting the same `/dev/fuse` descriptor again reuses its superblock, as a local
filesystem does, so `mount` takes that descriptor with `pidfd_getfd`. Different options get an error.

## `thaw`

An identifier that scripts must pass on protects no existing script. Each freeze instead belongs to a job, by default the host and the parent
process. A thaw fails, and thaws nothing, if its job has frozen the volume and another has done so since. A thaw from any other job works as before.

A node that cannot learn the state after its rejoin already made the next thaw fail, so it now ends its freeze too.
