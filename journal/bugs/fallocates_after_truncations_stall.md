# `fallocate` took a minute beside truncations

**Found by:** An independent tester, a model.

**Symptom:** Sixteen threads each truncated a file and preallocated 64 GiB for it. A call took 60 s, but under 3 s with new files.

**Cause:** A release lowers the first free sector of its group. The next claims then search the used parts between the freed
ranges, which belong to the other files. A profile showed that search: it tested each used bit singly, and each read covered only the missing blocks.
The [limit on what a failure withholds](../../docs/design/quarantine.md) lets preallocations bypass the pool, which had left 20 to 38 s.

**Fix:** The search skips full bytes, and each further read of one claim is four times as large, up to 1,024 sectors.
The first change alone left 27 to 38 s. A wrong guess was that the claim logs the full sectors: the log drops unchanged ones.

**Cost:** A claim that needs several reads can read up to four times the sectors, and so meet damage of its group earlier. The calls now take 5 s (measured).

**Test:** `fallocates_after_truncations_stall`.
