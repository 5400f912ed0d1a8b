# An uninspectable change through a descriptor gives `ESTALE`

**Found by:** A model that read the source. Another model reproduced it.

**Symptom:** The `fchmod` of root failed at once while another node kept changing the file's owner.

**Cause:** The kernel has checked the caller against an earlier owner, and the request shows no capabilities. `ESTALE` asks for a new check, but the kernel repeats only calls with a path.

**Fix:** None was built. Trusting user ID 0 would admit a root without `CAP_FOWNER` that owned the file before the change.

**Test:** `known_issues/names/uninspectable_fchmod_gives_estale.py`.
