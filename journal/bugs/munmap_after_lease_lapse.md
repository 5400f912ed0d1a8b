# munmap does not wait after a lapse of the lease

**Found by.** The model that fixed [munmap_returns_before_commit](munmap_returns_before_commit.md) noted it. Another model reproduced it.

**Symptom.** A job unmapped its output and exited with status 0 while its node had no disk path. After the
node's death, all 65,536 bytes were zeros.

**Cause.** `munmap` sends no request and waits only for pages under write-back. At the lapse, the daemon answers
their write-backs before the commit.

**Fix.** Not reached. Withholding a reply was rejected, because `sendfile` could then read that page after
another node has changed it.

**Cost.** None.

**Test.** `known_issues/munmap_after_lease_lapse.py`.
