# A file that another node had moved kept the writeback setting

**Found by.** An independent tester, a model.

**Symptom.** A kill lost all 20 returned writes, although no ancestor of the file had `user.rollfs.writeback`.

**Cause.** The commit policy used the directory under which the kernel had last looked the file up.

**Fix.** That directory counts only if the inode has stayed cached since this node created the file or checked its name.
A rename by another node takes the inode lock, and so drops that state.

**Cost.** Below such a directory, the first write after each load of the inode commits, and the second one looks the
name up. New files pay nothing.

**Test.** `tests/scenarios/regressions/recovery/moved_file_keeps_writeback.py`.
