# On a slow disk, calls in a contended directory take over 30 s

**Found by:** a tester (a model), on real mounts.

**Symptom:** Three nodes with three processes each change one directory. At a disk latency of 500 ms, calls take up to 100 s, and one node can complete far fewer than another.

**Cause:** A call needs the index, a bucket and the times record, and each passage of a lock costs a commit, a home write, its verification and a read.
The kernel's lock on the directory also queues the calls of a node. The yields of `DirectorySharing` add retries, since their delays start at 3 and 5 ms at any latency.

**Failed attempt:** Those delays grew by the age of the operation. In the simulator at 300 ms, the slowest pair of calls fell from 113 to 51 s, and took 55 s without any
yield. On real mounts at 500 ms, the slowest call took 44, 60 and 61 s against 56, 60 and 100 s. So the queues alone break the bound.
The change was dropped, since it also delays the yield behind a lost node.

**Test:** the expected failure `slow_disk_starves_directory_writers`.
