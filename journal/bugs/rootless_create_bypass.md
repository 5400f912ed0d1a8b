# A rootless container opened another user's private file

**Found by:** An independent tester, a model.

**Symptom:** `open(O_CREAT | O_RDWR)` returned a 0600 file that another node had just published.

**Cause:** Only the daemon checks a CREATE that finds a file, and it honored the `CAP_DAC_OVERRIDE` of any
user namespace.

**Fix:** See [former_owner_in_user_namespace](former_owner_in_user_namespace.md).

**Cost:** By count: four more reads in `/proc` if a capability decides.

**Test:** `tests/scenarios/regressions/permissions/rootless_create_bypass.py`.
