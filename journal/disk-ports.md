# A stand-in with several ports

**Problem.** 256 nodes at 20,000 scratch files/s filled the link of the stand-in's machine at 79,000 commands/s, so runs on separate machines measured the tool.

**Decision.** Clients stripe over [independent servers](../docs/development/disk-stand-in.md#several-ports). These options for the reservations were only reasoned about:

| Option | Verdict |
|---|---|
| The client sends each reservation command to every port | Two nodes that preempt each other can win on different ports. A preemptor that dies halfway leaves a victim that can write, although its key is gone from port 0 |
| Port 0 forwards its table | Correct, but the servers need each other's addresses, connections and retries |
| Clients copy the table of port 0, with a generation, before any reservation command returns | Chosen. Whoever sees a preemption also completes it. It adds one round trip to each such command, and a second after a change |

Chunks go to ports by the golden ratio, because the logs have a stride of 8 MiB: a remainder would use half of an even number of ports, and a hash spreads 256 logs unevenly.
Three nodes under `bench farm` left images of 127 to 133 MB on four ports. Port 0 also has the heartbeats and the slot headers.

**Left to do.** It has run only on one machine. At 25,000 packets/s for a port, the target should need about eight.
