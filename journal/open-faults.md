# Open faults

Every known fault, miss and unfinished piece of work. Remove an entry with its fix.

## Wrong answers, losses and hangs

- The last close of a `flock` or OFD lock reaches the daemon asynchronously. With a backlog, a non-blocking call of
  another node right afterwards can still see the lock. Reading `/dev/fuse` before each answer to a query would close it.
- A process that lost a file lock can still store to a mapped page that another local process has faulted in, and a
  return to 1.1.1 lifts its barrier ([file locks](file-locks.md)).
## Missed targets

## Not built or not tested

- Handover format 2 has golden bytes only for its framing. At the release, write a sample of the node
  state (`DISABLED_WritesTheGoldenBytes`) and one of the mount state, and test that both stay readable.
- `malloc_calls` omits the worker threads, and includes the requests of the sampler ([counters](release-compatibility.md#counters)).