# A hole punch through `O_WRONLY` put zeros over newer data

**Found by:** An independent tester, a model.

**Symptom:** The caller of `fallocate` was delayed after its reply, and another node wrote and fsynced the range. Mappings and
`sendfile` on the first node then returned zeros, and a store to that page wrote them to the disk.

**Cause:** The kernel zeroes the range in its cached pages after the reply. The daemon kept the file and withheld page READs until
then only if the file had an `O_RDWR` descriptor, but any descriptor can be opened after the reply.

**Fix:** Every punch and `FALLOC_FL_ZERO_RANGE` pins the file in EX until the call has ended. The pin ends after 1 s, so the
record of the punch now outlives it, and still withholds READs. A page that has to be served before the end of the call, after 2
s, is dropped after it. No test can delay a caller in the kernel for that long, and a load between those two moments can still see
the zeros.

**Cost:** By count: two worker jobs per punch, and other nodes wait for the return of the call. Beside a
loop of punches, readers were 20 to 150 times and the punches 10 times slower than in 1.3.0 (one run on saturated CPUs).

**Test:** `regressions/mapping/write_only_punch_zeroes_newer_data.py`.
