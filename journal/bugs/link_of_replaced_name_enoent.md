# link of a name that another node keeps replacing gives ENOENT

**Found by.** The model that fixed [link_of_existing_file_enoent](link_of_existing_file_enoent.md) noted it. Another model reproduced it.

**Symptom.** 10 of 131 calls failed, although the name always existed.

**Cause.** LINK names the inode that the lookup found, which has lost its last link by then. A local filesystem
has the same race in `vfs_link`, but without a round trip between the two steps.

**Fix.** Not reached.

**Cost.** None.

**Test.** `known_issues/link_of_replaced_name_enoent.py`.
