# Release 1.3 on separate machines

## Questions that one machine leaves open

| Run on 32 cores | Question | Smallest cluster that answers it |
|---|---|---|
| With 1,000 nodes, the history and the main job [saturate the CPUs](scale.md#open-files-that-1000-nodes-read-and-write), and the loss of 50 stalled calls for 32 to 47 s. Without a fault, 2,000 files/s already had a p99 of 28 ms | Are the stall and the p99 costs of the protocol, or of the shared CPUs? | 10 machines of 8 cores with 100 nodes each, and one for the disk |
| The [capacity](capacity-1.3.md) of 64 nodes is limited by the machine's CPU time, and part of the gain needs many daemons on it | Does the gain over 1.2.1 hold with separate CPUs and round trips of 2 ms? | 32 machines of 2 cores with 2 nodes each, since the load generator needs a second mount, and one for the disk |
| A killed or stopped node leaves its CPU time to the others, an overload slows all nodes alike, and 64 nodes of 1.2.1 with the history never reach 5,000 files/s | Do the bounds for a kill, for slow nodes and for a rolling upgrade hold without those effects? | The same |
| The first run of 1,000 nodes collapsed: 100 nodes shared a tunnel of 45,000 packets/s | The first question again, after the fixes | 50 machines of 2 cores with 20 nodes each, and one for the disk |
| In the second run, the tunnels of the disk and of the coordinator were saturated | Do 32 cores suffice now that the probes are gone? | One idle machine of 32 cores, with `kernel.pid_max` raised |
