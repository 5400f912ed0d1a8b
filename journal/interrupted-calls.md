# Finishing an interrupted call

## Problem

A change that was running when its incarnation ended failed with `EIO`, and might have taken effect. On a `hard` mount, a disk path outage
of 20 s ended `dd`, and a crash of the daemon failed even the changes that had not started.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| Repeat the idempotent calls | None is. A repeated write or `chmod` undoes what another node did during the absence |
| Inspect the file or the name | Another node can have made or reverted the same change |
| Commit the request identifier with the change | Exact, but the replay erases the log, so it needs a sector with a home: more bytes per commit, and more writes home |
| Read the own log after the rejoin | The next member of the slot overwrites it, and a late write can add an entry that the replay did not see |
| **Remember the sequence number in memory, and let the replay record where it stopped** | Chosen. The replay writes the log header anyway |

A receipt costs a few stores to the shared memory, and no disk command, message or system call.

## Cases outside the log

- **Cached writes to a scratch file** are in no transaction. No other node can see them, so the receipt only fixes the offset, and the write is repeated.
- **Forwarded writes** are in the server's log. Its receipt file answers, and the sender's [claim](reference-claims.md) keeps that file. An isolated sender cannot
  claim it. Keeping the file for an hour would have left an orphan after each loss of a node, so the server remembers the unacknowledged identifiers in memory instead.
- **A server's own writes** pass through its queue too. Both records would end with it, so they get a log position.
- **`O_TMPFILE`** is repeated, since nobody can reach the first file. Its creation had not been committed at all, so a crash within 80 ms lost an open file.
  It now takes one commit. After a rejoin, another node has its table entry. Moving that back would need one transaction in two logs, so an inode flag says that the entry exists:
  `linkat` leaves it to the adopter, and an unlink adds no second one.
- **A directory rename** notes its directories in the receipt, and repeats its wait for the other kernels.

## Results

`InterruptedCallTest` ends the incarnation after each step of the simulator, for 12 calls and 4 faults. Another node reverts the change during the absence, so
a second execution is visible. [Open faults](open-faults.md#failures-and-rejoins) lists the cases that still give `EIO`.
