# An NFS client kept writing after its gateway had lost its lock

**Found by:** Listed among the open faults of 1.3.0, from reading. A model reproduced it with a loop device, since its kernel had no nfsd.

**Symptom:** A thread of the kernel changed other files while the descriptor with the lost lock existed.

**Cause:** The barrier denies processes, and a thread of nfsd has no descriptor in `/proc` and serves every client.

**Fix:** On an exported mount, threads of the kernel count as uninspectable, so their changes fail while such a descriptor exists. Samba has a process for each client,
which the barrier already denied. This has not run with nfsd.

**Cost:** All NFS clients of that gateway get `EIO` for changes until the former holder closes its file.

**Test:** `regressions/locks/lost_lock_admits_kernel_thread.py`.
