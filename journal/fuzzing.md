# Fuzzing

## Design

One executable has all targets, so CI compiles them with the tests and runs their seeds. Inputs with
several records use a separator, which survives insertions where a size prefix would not. The node's
handover state is 120 KB of mostly regular tables, so an input replaces one 2 KiB range of it.

## Runs

Each target ran for 20 minutes on one core of a loaded machine, which gave it about 75% of that core,
after a first run of up to 7 minutes. None had a finding. The code was that of 3315e43 or up to three
commits before, with the fixes that concern the target. The last column is a bug that was planted in a
copy, and the number of inputs after which the target found it, starting from its seeds.

| Target | Inputs | Planted bug |
|---|---|---|
| `decoders` | 3,748,858 | No check of a view's shard index: about 130 |
| `peer_connection` | 813,236 | Channel limit off by one: about 24,000 |
| `lock_manager` | 29,760 | No check of a lock mode: about 140 |
| `live_node` | 20,051 | An assertion on a far future lock epoch: within seconds from the lock seed alone |
| `disk_connection` | 979,898 | Header size off by one: about 60 |
| `log` | 1,369,372 | No lower bound on an update's offset: about 25 |
| `mount_handover` | 3,069,651 | No check of a released inode: about 3,000 |
| `node_handover` | 346,673 | Mirrored shard limit doubled: about 240 |

## Planted bugs that were not found

| Target | Bug | Inputs tried |
|---|---|---|
| `mount_handover` | The limit of a released inode off by one | 147,000 |
| `lock_manager`, `live_node` | No check of the shard index in a lock report | 4,600 and 3,500 |
| `live_node`, from all seeds | No check of a lock mode; the assertion above | 2,900; 1,000 |

A handwritten input showed that the first two bugs crash, the second in `lock_manager`. The two
stateful targets run only about 20 inputs per second, since each input builds tables of 4,096 shards
on several nodes. In `live_node`, membership messages also take most of the early mutations. Their
20 minutes are therefore weak evidence. Fewer shards, or one target per channel, would help.

## Findings

| Found by | Cause |
|---|---|
| `mount_handover` | A frame header made the receiver allocate its declared size, up to 64 GiB |
| `mount_handover`, the sanitized tests | A restored request without arguments passed a null pointer to `memcpy` |
| `decoders` | An empty slot entry kept its other fields, which encoding could drop. Harmless |
| The sanitized tests | A lock test destroyed a guard after its manager |
| Reading the code | The disk stand-in had no limit on pending logins |
