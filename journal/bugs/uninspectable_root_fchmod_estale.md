# An untraced root's `fchmod` gives `ESTALE` after a remote `chown`

**Found by:** An independent tester of the fixes of permissions and names, a model.

**Symptom:** The first `fchmod`, `fchown` or `futimens` through an older descriptor fails.

**Cause:** The cost of [closing a permission hole](uninspectable_root_acts_as_owner.md): the daemon demands a new check, and
the kernel repeats no call on a descriptor.

**Fix:** Not built. A forced refresh at the remote `chown` would prove the ownership, but needs the kernel's inode lock
while another node waits.

**Cost:** None.

**Test:** `uninspectable_root_fchmod_estale`, an expected failure.
