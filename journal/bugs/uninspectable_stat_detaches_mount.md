# The lookup of an unknown caller detached a mount

**Found by:** An independent tester of the fixes of names, a model.

**Symptom:** A job overwrote the covered file after another node had removed its second link.

**Cause:** A regression of the [fix of double renames](rename_claims_twice.md). The revalidation of a valid
dentry got a substitute.

**Fix:** It does so only if the file was last seen with another name as its only link, or if a known rename
has just found it under another name. A daemon without root also recognizes common calls by their number.

**Cost:** A rename of a file with several links, onto a name under which the kernel still has that file, can
return a false success in the race if its caller is unknown or its source is cached.

**Test:** `regressions/uninspectable_stat_detaches_mount.py`.

**In 1.3.0:** A known rename also gets the substitute if the removed link had a timeout in the last 60 s. With a first bound of 2 s, a stalled caller still got the false success.
If any mount namespace has a mountpoint of that name, the rename gets `EINTR` once instead, which keeps the mount. An unknown caller gets `EINTR` while the parent is locked.
