// The negotiation of the FUSE protocol.
#pragma once

#include "fuse/channel.h"

namespace rollfs {

// True if the kernel can map a file that is open for direct I/O with MAP_SHARED (Linux 6.6).
bool supports_shared_mappings(const fuse_init_in& offer);

// Returns the reply to INIT. Fails if the kernel lacks a feature that correctness depends on.
Result<fuse_init_out> negotiate_protocol(const fuse_init_in& offer, bool has_acls);

}  // namespace rollfs
