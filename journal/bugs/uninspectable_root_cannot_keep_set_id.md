# The `fallocate` of an uninspectable root clears set-ID bits, or gives `EPERM`

**Found by:** A model that ran the comparison with tmpfs against a daemon in a PID namespace.

**Symptom:** The file loses its bits. If it belongs to another user and also has capabilities, the call gives `EPERM` instead.

**Cause:** FALLOCATE has no flag for `CAP_FSETID`, so the daemon assumes that the caller lacks it. The kernel removes capabilities with an empty SETATTR, which equals that of
`chown(path, -1, -1)`, and [that is refused](chown_without_fowner_clears_set_id.md).

**Fix:** None. Trusting user ID 0 would let root without capabilities change a set-ID program and keep its bits, and accepting the SETATTR would make such a `chown` succeed without an effect.

**Test:** `known_issues/names/uninspectable_root_cannot_keep_set_id.py`.
