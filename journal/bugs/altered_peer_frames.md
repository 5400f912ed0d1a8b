# Peer frames could be altered after the handshake

**Found by** an independent reviewer of the known faults, a model.

**Symptom.** A proxy that flipped, dropped or repeated bytes between two nodes put 9 records that nobody had written into a file, without an error.

**Cause.** Only the handshake was authenticated.

**Fix.** Each later frame has a [tag](../../docs/design/wire-protocol.md#frame-tags). Released servers accept exactly one greeting, and a second
greeting with a fallback could be downgraded by closing the connection. So the version is part of the nonces, which the proofs
cover and old releases take as random. A protocol version would have protected neither joins nor the time before a finalize. A live upgrade
hands over sessions but no connections, so no key is saved.

Not covered: reading the traffic, and a cluster with a node of an earlier release. The handshake names neither end, so whoever can redirect a connection to or from such
a node gets one without tags, and can claim to be any member. A damaged size prefix, or a loss at the end of the stream, is noticed only with further bytes or after 5 s.

**Cost.** 16 bytes per batch, and no round trip. In a loop around the library call on a busy AMD EPYC, a tag took 0.3 us for 100 bytes, 1.6 us for
4 KiB and 22 us for 64 KiB. Each end computes it once per batch, so a small message costs at most 0.6 us.

**Test.** The scenario `altered_peer_frames`, `AuthenticatedConnectionTest` and `WireFormatTest`. `MixedVersionTest` and
`SameProtocolReleaseTest` cover the releases.
