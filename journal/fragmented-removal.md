# Removing fragmented files

Deleting 64 files of 20,000 extents each stalled 4 KiB writes on the same node for 6.3 s, and failed them with
`ENOSPC` on an almost empty volume. Each freed extent takes an entry of the slot table until maintenance returns it
to its group. The reclaim may fill six eighths of the table, but writes stop at four eighths, and the reclaim was
faster than the maintenance.

| Option | Result |
|---|---|
| Stop the reclaim below the limit of writes | Not built. Orphans alone can exceed that limit, and only the reclaim removes them |
| Let the reclaim wait for the maintenance | Not built. While it keeps feeding the pool, the maintenance never releases the mutex that a refill needs |
| The remover returns the fragments itself above 4,096 entries, and queues for that mutex between two leaves | Chosen. The slowest write took 186 ms, without an error, on a saturated machine (one run) |

A file with one leaf pays one comparison. Truncation and hole punching share the path.
