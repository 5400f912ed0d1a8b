# An uninspectable `open` with `O_CREAT` gives `ESTALE`

**Found by:** A model that read the source. Another model reproduced it.

**Symptom:** It failed within 10 calls while two other nodes kept creating and removing the name.

**Cause:** A CREATE that finds a file gets `ESTALE` if the permission depends on supplementary groups, so that the kernel checks it. If the retry finds no name and then loses the race again, the error is final.

**Fix:** None was built. The retry of an inspectable thread gets the file that its first attempt has found. All uninspectable ones share one identifier, so another call could get that removed file.

**Test:** `known_issues/names/uninspectable_create_gives_estale.py`.
