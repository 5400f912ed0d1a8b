# The lease monitor overflowed on a lease without an end

**Found by:** A model that ran `fuse_test` under UndefinedBehaviorSanitizer.

**Symptom:** Three tests ended with a signed overflow in `KernelSession::monitor_lease`.

**Cause:** Since `cfa62aca`, it added 1 s to the published expiry. That of the tests is `TimePoint::max()`. A daemon's lease always ends, so no mount was affected.

**Fix:** It subtracts the delay from the current time instead, at no cost. The other sums with an expiry take a real lease only.

**Test:** `LeaseTest.DropsPagesWhenTheLeaseExpires` fails without the fix under `make test SANITIZERS=address,undefined`.
