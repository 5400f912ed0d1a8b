# Proving a rolling upgrade

## The old release

| Option | Verdict |
|---|---|
| `max_protocol=1.0` on today's binary | Tests the gates, not the old code |
| Commit a binary | Large, and tied to one set of libraries |
| Build the commit in `releases.txt` during `make test` | Chosen. It adds about 9 CPU-minutes, and needs the git history |

The wire is checked through an `LD_PRELOAD` library that copies what `sendmsg` sends. A proxy cannot be
interposed, since a node announces the address that it listens on, and a packet capture needs privileges.
The same check must find the 1.1 layouts after the finalize; it failed until those existed.

## Release 1.0.0 could not be upgraded under the main job

The first run on 64 nodes never got past node 0: "the node did not write its cached data in time". The
preparation waited until no shared directory had a time to publish, while the mount still served. Under
the main job one always has. 207,000 simulated upgrades and the runs on 16 nodes had all passed,
presumably because their load has gaps. The preparation now leaves those times to the pause, when no call
can add one (`HandoverLoadTest`).

The old daemon runs that step, so a fix in the new binary would not have helped. Release 1.0.1 is 1.0.0
with this fix and two speed-ups of the handover, on a branch that is merged into main.

## Runs

Later runs, and the cause of the long pauses, are in [their own entry](upgrade-pause.md).

| Run | Result |
|---|---|
| 64 nodes, full job, 1.0.1, on a machine that compilers saturated (scratch p99 11 s) | Node 0 gave up after 34 attempts and 60 s, since its requests never drained within 1.2 s. It kept serving without an error. An overloaded node cannot be upgraded live |
| The same at nice -10 | Passed ([figures](../docs/handover.md#pause)). 7 of the 64 upgrades needed 2 to 4 attempts |
| 64 nodes on 8 cores, `SCALE=0.08 RATE=700`, 1.0.1 and `7492c81`, live | Passed. Upgrades: median 66 ms on the node and 34 ms on the others, maximum 541 and 581 ms. It began during the cold start of the farm, and the half second before an upgrade also reached 581 ms; the script now waits 20 s. Downgrades: at most 81 and 50 ms. The longest call of the history took 7.3 s, which was not analysed |
| The same by remounting | Passed, with 647 failed calls of the farm, whose descriptors each unmount ends. The run does not check that they are all on the unmounted node; `MixedVersionTest` does, on three nodes |
| 8 machines and the stand-in's, 3 ms round trips, 1.0.0 and `fc399b0`, under `bench history` | Passed. A partition of 25 s after five upgrades evicted three nodes of both releases. One upgrade was refused until its node had rejoined. Then came finalize, a partition of 8 s, rollback and 8 downgrades. 348,000 reads and writes, no violation, no failed call on the five other nodes, longest call 26.0 s, pauses of 66 to 160 ms |
| 64 nodes, full job, 1.0.1 and `c4a3932`, live, default priorities, no other load on the machine | **Missed the pause targets** ([figures](../docs/handover.md#pause)). The cold start left the job 6 s behind for about 45 s, and node 0 needed 26 attempts. The farm ended after its 300 s without an error, but before the last downgrade, so the script stopped: the history has no failed call but was not checked, and there was no `fsck`. Why this run is so much slower than the one at nice -10 is not established: the commit and the scheduler's autogrouping also differ |
| The same by remounting | Passed, with 6,882 failed calls of the farm. One unmount of 1.0.1 reported an error after it had left: its read of `/dev/fuse` failed with `ECONNABORTED`, and the daemon takes only `ENODEV` for the end of the connection. Main has the same check |
