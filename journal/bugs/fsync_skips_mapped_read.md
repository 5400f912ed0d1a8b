# fsync returned before a finished read into a dropped page was merged

**Found by.** An independent reviewer of the fixes for mappings, a model.

**Symptom.** Another node read old data for 1.2 s after `fsync`.

**Cause.** The [first fix](read_into_mapping_fails.md) compared only the pages since the previous `fsync`, and 512
before them.

**Fix.** `fsync`, `rename` and `link` compare all watched pages of the file. `close` and an unlock compare all
that can be merged.

**Cost.** Each such call compares up to 64 MiB on the event loop. 1,500 stores to new pages with `msync` took 7.8 s,
against 2.1 s without watching (one run).

**Test.** `regressions/fsync_skips_mapped_read.py`.
