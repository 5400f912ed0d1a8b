# Stores on a detached mount zeroed another node's records

**Found by:** An independent tester of the operator's tools, a model.

**Symptom:** Under the load of [upgrade_zeroes_remote_appends](upgrade_zeroes_remote_appends.md), 6 to 11 rounds in 45 s
lost fsynced records.

**Cause:** A reply pin ended after 1 s if the READ for whose page its caller waited was itself waiting for a refetch.
Scans of `/proc` made refetches that slow.

**Fix:** The pin lasts while any page READ is pending, for up to 3 s or until a truncation waits for it. After that, and
after a loss of the locks, a READ whose data the caller would zero fails with `EIO`. The first version checked only for
a caller that was asleep on the page, and missed one that the failed READ had just woken.

Open: callers that the daemon cannot trace, and those of a daemon that has crashed.

**Cost:** That failure can raise `SIGBUS`.

**Test:** `tests/scenarios/regressions/sizes/lazy_unmount_zeroes_remote_appends.py`. It already passed with the [shared
scans](truncations_block_stop.md), so no test covers this fix alone. A build that delayed each refetch of a READ by 1.5
s had 6 damaged rounds without it and 0 with it; at 1.2 s a worker of the script died.
