# Release 1.3.0 on a SAN, under external suites and beside other filesystems

The checks ran on `33edbb9d`, on a shared 32-core host with Linux 7.3. None was repeated on the release commit. `make test-package` passed in a fresh clone.

## SAN scenarios

`scripts/san-test.sh OUTPUT SCENARIO`, on Debian's Linux 6.1.197, built with `PROFILE=none`, at load averages of 45 to 400.

| Scenario | Result |
|---|---|
| `late-writes` | All three cases pass. With 1.2.1, `late-data` corrupts a file and `late-path` loses two appends. `late-home` passed with 1.2.1 too, so that run shows nothing about it |
| `iscsi` | **Two of four runs failed**, see below |
| `fuse-test` | **Fails in its setup.** `fuse_test` starts the mount worker from the path of `rollfs` in the build directory, which the guests lack |
| The other twelve | Pass, one run each |

The first `iscsi` run, at a load average of 370, had 16 calls of 30 to 64 s and no wrong result. The eviction followed the suspicion by 31 s instead of 5 s.
Starved guests are the probable cause, which was not traced. Of three further runs at load averages of 45 to 67, two passed. In the third, the paused and evicted guest
read one old size in 0.5 ms, 0.34 s before its daemon logged the expired lease. That matches the [known issue](late-callers.md#what-the-kernel-forces) of a paused machine.

## pjdfstest and fsx

Two local nodes without added latency. `fsck` was clean after each run.

- pjdfstest `85a8aea` passes 8,798 of 8,798 with `-o suid,dev`, and again with `durability=close`, `--acl` and snapshots.
- fsx of xfstests `51346b3c`, with mappings and `fallocate`, passes `-N 50000 -c 50`, `-N 10000 -l 20000000 -o 1000000 -c 200` and `-N 20000 -A -e 1`.
  Each ran by default and with `durability=close`, both with and without snapshots. Avoid `-c` on a shared host: it drops all caches of the machine.
- With snapshots, the other node created one about every second, 906 in all. The checksums of files up to three levels deep were the same on the first node three snapshots later.

## Other filesystems

[The results](../docs/peers.md) follow the [earlier method](peers.md#method), on an otherwise idle machine, with new clusters for each run. NFS is version 4.2, with 16 server threads and a `sync` export of ext4.
The applications ran on all filesystems of a table at once. The render jobs, and the imports in the guests, were not repeated.

| Against the better of | Workload | Ratio | Target |
|---|---|---|---|
| OCFS2 and GFS2 | Shared scratch | 7.9 | 12, **missed** |
| | Publish | 3.9 | 3 |
| | Ping-pong | 1.3 | 2, **missed** |
| | Private scratch; hot read | 0.68; 0.11 | |
| MooseFS and GlusterFS | Shared scratch | 8.4 | 15, **missed** |

`1be49c06` ("rollfs") and 1.2.1 ran alternately, both built by `make build`. Two things favor 1.2.1: it ran without the idle clusters of the other filesystems beside it,
and `1be49c06` precedes the final recording of the optimization profiles.

| Workload | rollfs, guests | 1.2.1, guests | rollfs, native | 1.2.1, native |
| --- | --- | --- | --- | --- |
| Shared scratch | 420 (359-431)<br>32 ms | 438 (432-497)<br>28 ms | 26,720 (25,577-31,657)<br>6.0 ms | 25,157 (23,734-25,290)<br>5.5 ms |
| Private scratch | 616 (606-646)<br>20 ms | 681 (641-726)<br>18 ms | 32,240 (30,246-35,173)<br>4.7 ms | 28,963 (27,207-29,879)<br>4.9 ms |
| Publish | 48 (46-49)<br>445 ms | 58 (56-67)<br>358 ms | 2,791 (985-2,824)<br>46 ms | 3,185 (989-3,240)<br>37 ms |
| Ping-pong | 84 (72-100)<br>18 ms | 96 (81-128)<br>16 ms | 2,205 (2,084-2,324)<br>0.82 ms | 2,021 (1,890-2,392)<br>0.85 ms |
| Ping-pong, reopened | 59 (58-62)<br>34 ms | 62 (56-79)<br>28 ms |  |  |
| Hot read | 2,955 (2,821-2,998)<br>5.6 ms | 2,991 (2,891-3,484)<br>5.9 ms | 169,428 (163,939-187,223)<br>1.3 ms | 182,652 (177,093-202,326)<br>1.3 ms |

| Seconds | rollfs, guests | 1.2.1, guests | rollfs, native | 1.2.1, native |
| --- | --- | --- | --- | --- |
| `tar -x` | 2.2 | 1.7 | 1.6 | 1.5 |
| `git checkout` | 1.8 | 1.5 | 1.1 | 1.2 |
| `rm -rf` | 0.71 | 0.61 | 0.42 | 0.36 |
| First Python import |  |  | 0.46 | 0.39 |

The first native publish run of each version gave under 1,000 per second, which was not traced.

**Native private scratch is at a sixth of the 182,516 per second of release 1.1**, which is from another sitting and kernel. 1.2.1 is as slow.
In a run of 2 s on one node of a new cluster, 5,627 files took 11,271 commits and 22,706 durable writes, although 1.1 needed only [0.09 commits](peers.md) per shared scratch file. The cause was not traced.
