# Under a size limit, one crash ended the mount

**Found by:** A reviewer of the source, a model.

**Symptom:** Under `ulimit -f` or `ulimit -v` of 4 GiB, a killed daemon was not restarted.

**Cause:** The sparse recovery memory counts against both limits, and the mount continued without it after a warning.

**Fix:** The supervisor raises both soft limits to the hard ones, and refuses the mount if the memory still cannot be
mapped. It does not override a hard limit, which an administrator has chosen. A live upgrade of a mount that already
runs under such a limit proceeds, with the warning.

**Cost:** A mount under a low hard limit is refused.

**Test:** `crash_under_ulimit_ends_mount`, `soft_size_limits_are_raised`.
