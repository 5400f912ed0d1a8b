# Under protocol 1.1, copies ended at the old size

**Found by:** An independent tester, a model.

**Symptom:** `sendfile`, `splice`, `copy_file_range` and AIO reads missed another node's append, and a page fault there
raised `SIGBUS`.

**Cause:** A writer of protocol 1.1 waits for a reader only while it takes the lock, before the new size exists.

**Fix:** The reader [inflates its cached size](../../docs/design/open-files.md#inflated-sizes) before it gives up the lock,
which also works with writers of 1.1.1. A first attempt returned zeros and inflated sizes, and was removed. Three things
were missing: no `lseek` is answered from before the inflation waits for earlier callers; each reply that lowers the
size pins the lock until its caller has dropped the pages; and the last page is never served while a later one is
locked, since `filemap_get_pages` keeps it across that wait. A pin in PR deadlocked behind a local conversion to EX, so
guards now overtake those.

A refetch can also overtake an append that has its offset already, which left the size too small in 2 of 21 runs. The daemon now
raises the size before that reply.

Open: a file is not inflated if a local appender has a finite `RLIMIT_FSIZE`, which `generic_write_check_limits` would
enforce against that size. An untraced appender with such a limit
gets `SIGXFSZ` instead. The position after an append that starts at an inflated size is above 2^62.

**Cost:** Only under protocol 1.1. Appends in 4 s on a busy machine, before and after: beside an idle reader 1,360 and
1,356; beside `fstat` 1,146 and 1,068; beside `sendfile` 1,498 and 573; with a second appender through `O_RDWR` 2,267
and 1,601.

**Test:** `old_protocol_short_copy.py`, `old_protocol_followers.py` and `inflated_size_stays_hidden.py` in
`tests/scenarios/regressions`.
