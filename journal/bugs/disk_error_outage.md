# An outage with EIO evicted every writing node

**Found by.** An independent tester, a model.

**Symptom.** After 1.5 s of `rollfs cluster disk-errors --rate 1`, all nodes had rejoined and their scratch descriptors
gave `EIO`.

**Cause.** The client of the stand-in gave up after 511 ms, and a failed log write ends the incarnation. Only the
backend for block devices told an outage from the error of one command.

**Fix.** Both share `CommandRetry` and `detect_outage`. A command waits while a read of another sector fails too, and
each such failure restarts the count of attempts. Other failed writes are repeated for 10 s. The delays of an outage
grow by an eighth instead of doubling, so a device that fails nine of ten commands stays usable.
The first version made `fsck` wait forever on such a stand-in; offline commands keep the 10 attempts.
Block devices now also repeat `ENOSPC`, `EREMOTEIO` and `EILSEQ`.

**Cost.** One read per failed command. A node whose writes alone fail leaves after 10 s instead of 0.5 s; one whose
commands all fail is evicted after 15 s, as after the loss of its disk.

**Test.** `tests/scenarios/regressions/recovery/disk_error_outage.py`, `CommandRetryTest`,
`DiskFaultTest.CommandsWaitWhileEveryCommandFails` and
`CommandsSucceedWhileMostAttemptsFail`. `RandomFaultTest` now also injects final errors above the retries, which its
error rate no longer causes.
