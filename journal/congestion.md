# Congestion and failed links

## Problem

992 nodes on 32 machines evicted 37 healthy ones for failed links. A link fails if no acknowledgement arrives for 7 s. On a path that drops packets, five losses in a row
stall a TCP connection for 6.2 s, and among tens of thousands of links that happens all the time. The [relay of scratch times](membership-at-scale.md#times-of-scratch-files) probably saturated one machine.

## Method

16 real nodes ran `bench farm --scale 0 --rate 1500` in a network namespace. After 6 s, an HTB class with a `pfifo` of 20 packets limited all their peer traffic together, with an MTU of 1,500.
A `u32` filter exempted the disk's port. The queue dropped 20 to 25% of the packets at 10 Mbit/s, 35 to 45% at 3 Mbit/s, and half at 1 Mbit/s.
Each figure is one run, on a machine with a load average of 120 to 300 on 32 cores. `CongestionTest` models the backoff of TCP at 35% loss in the simulator.

| Version | Limit | Duration | Evictions | The first after |
|---|---|---:|---:|---:|
| Before | 10 Mbit/s | 45 s | 19 | 7 s |
| **All changes** | 10 Mbit/s | 45 s | **2** | 21 s |
| Before | 3 Mbit/s | 30 s | 22 | 7 s |
| The first meter | 3 Mbit/s | 30 s | 20 | 7 s |
| The second meter | 3 Mbit/s | 45 s | 15 | 7 s |
| The same, and retransmissions every second | 3 Mbit/s | 45 s | 16 | 17 s |
| **All changes,** which adds the overlapping replacement of connections | 3 Mbit/s | 45 s | **12** | 20 s |
| Before | 1 Mbit/s | 30 s | 23 | |
| Only `tcp_thin_linear_timeouts` | 1 Mbit/s | 30 s | 23 | |
| Only retransmissions every second | 1 Mbit/s | 30 s | 20 | |
| The second meter, and retransmissions every second, with a queue of 200 packets | 1 Mbit/s | 45 s | 39 | 7 s |

**The target of no eviction is met in the simulator, and missed with real nodes.** What remains are links that complete no batch for 20 s.

## Options

| Option | Verdict |
|---|---|
| A longer timeout for all links | Delays every partition |
| Any arriving frame counts as progress | A loss stalls both directions, and a one-way failure could take twice as long to show |
| Probes in datagrams | Needs a second port, its own authentication, and still a timeout for a path that carries only small packets |
| The coordinator infers congestion from the failures that heartbeats list | They are sampled at different times, so the end of one outage looks scattered |
| **Each member reports scattered recoveries, and its links get 20 s** | Chosen. A dead or isolated node keeps its timeout. A single broken link of a congested node takes 20 s instead of 7 |

The first meter ignored every stall during which no link had worked for 0.4 s, to exclude a flapping interface. It passed all simulations and changed nothing with real nodes,
whose links all stall at once every few seconds. The second one asks whether another stall continues, and excludes only outages of 2 s.

A connection that had stalled for 5 s was closed for a handshake of six packets, which rarely succeeds within its own 5 s under such loss. It now stays until the new one is authenticated.

## Left to do

- The last evictions come 20 s after the start of the limit, so those links never progressed. An unverified guess: a large batch needs more than 5 s, and each new connection
  sends it from its start. The bytes that `TCP_INFO` counts as acknowledged or received would show that progress.
- Suspicion still follows after 0.5 s, and each one moves shards, which adds traffic: 18 in 45 s.
- A link with a long queue and no loss is tested neither in the simulator nor with real nodes at the final state. It can still count as a slow link of one member.
- A congested link can keep a call waiting for 20 s without counting toward an outage, so a further failure can exceed the bound of 30 s.
