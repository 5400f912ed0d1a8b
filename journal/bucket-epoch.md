# The epoch that validates bucket lock values

## Problem

A bucket of a shared directory can change under the index lock in EX (`mkdir`, a split), which does
not touch the bucket's lock value. So each value carries an epoch of the index, and counts only
while the two are equal.

## Options

| Option | Result |
|---|---|
| Increment the epoch at each such change | Wrong answer, found by review and reproduced on 3 of 3 seeds. A node advanced the epoch to e + 2 with changes that cancelled, released the value "empty at e + 2" without any commit, and died. Two `mkdir` calls elsewhere reached e + 2 again, and a third node listed the directory as empty. |
| Commit the index before releasing a value | Not built: it adds a disk write to a path that otherwise has none. |
| Draw a random epoch (chosen) | A lost epoch does not recur. It is drawn only when sharing starts and while it lasts, so private directories pay nothing. |

The test is `BucketValueOfAnUncommittedEpochNeverBecomesCurrent`.
