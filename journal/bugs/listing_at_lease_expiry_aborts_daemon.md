# A disk pause during a listing aborted the daemon

**Found by:** An independent tester, a model.

**Symptom:** The disk paused for 4 s during `du`. When the lease was renewed, the daemon ended with
`std::bad_variant_access`, and other jobs lost their file locks.

**Cause:** A READDIRPLUS whose reply has waited for the lease is sent without inodes, but still had its name duration.
`choose_timeouts` took every reply with a duration and no entry for a `fuse_attr_out`.

**Fix:** Only a reply with an entry or attributes gets timeouts, whatever its opcode.

**Cost:** None.

**Test:** `regressions/names/listing_at_lease_expiry_aborts_daemon.py`.
