# Version negotiation

## Problem

A farm upgrades one node at a time and never stops. All members must speak one protocol version, an
incompatible node must be refused outright, and the cluster must eventually be able to move to the
new version.

## Options

These come from a reading of the other systems' sources. None was measured.

| Rule | Used by | Why not |
|---|---|---|
| The first node to mount sets the version. A joiner needs the same major and at least that minor, and adopts it. | OCFS2 (`dlm_protocol_compare`) | The version rises only when the domain empties, so a rolling upgrade never raises it. After a power cut, boot order decides: if a new node is first, the old ones are locked out. |
| Each pair of nodes detects its version from the first messages. | GFS2 (fs/dlm, `midcomms.c`) | There is no cluster version. A lock value block or a log record is written by one node and read by any other, possibly after the writer has died, so no pair can agree on its format. |
| The version is the minimum over the members, and rises by itself. | etcd | An old node that is merely rebooting would be locked out, and the return to the old binary would end without anyone deciding so. |
| The version is stored, and an operator raises it once every registered node supports it. | Kafka, GPFS | Chosen. |

## Decision

- The active version is a field of the view record. Neither boot order nor a rejoin changes it.
- A binary states a list of versions, not a maximum. One release can then bridge two major versions,
  and `max_protocol` is only a filter.
- A joiner checks the version with reads alone, before it registers a key. OCFS2 asks every member in
  a two-phase join; here admission is one view commit, so there is no partly admitted state to undo.
  The coordinator checks again, since the version can change between the two steps.
- The version is repeated in the fixed 48-byte header of the record. A binary that cannot decode a
  future view still reports both versions instead of a corrupt volume.
- The view keeps every node that has ever joined, with its versions. Counting only the members would
  let a finalize lock out a node that is down for repair.

[version-change.md](version-change.md) covers finalize and rollback.
