# A deadline per orphan

## Problem

With an unrelated, idle node killed every 6 s, a closed and unlinked file was freed after 146 s, once the kills had stopped. The promise is 60 s.
Each view with a recovery restarted the 4 s in which [claims](reference-claims.md) may arrive, and every shared orphan waited for the end of that period.
The period of 25 s already ended per orphan, but was reached only after the first one.

## Design

Only a node that failed before an EX grant of the open lock can hold the file at that grant, so only the claims of those nodes matter, and they are due 4 s later.
The exception is a holder that restores its reference and fails again. The mark in the inode already detected that for the period of 25 s, and now does so for both.

| Option | Verdict |
|---|---|
| A deadline from the first grant, without a mark | Loses the file of a holder that fails twice |
| Test whether the lock has stayed cached in EX | An eviction from the lock cache looks like a reference, and an adopter knows nothing |
| Wait once without a mark, and mark only if the period was restarted | Saves the mark of an orphan whose claim arrives after the grant, which is rare, since the claimer starts at the eviction. Adds 4 s and a state |
| **Mark at the first grant, unless the orphan is claimed** | Chosen |

## Two further causes

`OrphanChurnTest` kills one of nine idle nodes every 2 s, in turn. Each step below was needed for the case in which the holder and the unlinking node die too.

| Change | Seeds that miss 60 s |
|---|---|
| Release 1.3.1 | All |
| A deadline per orphan | 1 of 3. Each adopter started its 10 s anew, and died before their end |
| The mark holds the remaining time, which an adopter lowers every 4 s | 1 of 30. The replay of one log took 20 s, apparently because it went to one short-lived replayer after another |
| The coordinator takes over from a failed replayer | 0 of 30 |

The mark holds a duration and no time of day, because the clock of an adopter may be ahead. Release 1.3.1 only tests whether the mark exists.
A time of day that it has stored counts as 10 s, except for 1 value in 700, which shortens the best-effort period and never the wait for claims.

## Left to do

- An adopter frees an orphan only if it lives for 4 s after the grant, since it must have received the claims itself.
- A delegation of an open lock would break the invariant, because the creator holds EX from the start. The mark must then be added only after the last
  delegation has ended, and the failure of a delegate must remove it.
