// The negotiation of the FUSE protocol.
#pragma once

#include <tuple>

#include "fuse/protocol/channel.h"

namespace rollfs {

// The parts of the reply to INIT that bind every daemon of the mount.
struct KernelProtocol {
  uint32_t minor_version = 0;
  uint32_t flags = 0;
  uint32_t extended_flags = 0;
  uint32_t max_write_size = 0;

  static constexpr auto get_state_fields() {
    return std::tuple(&KernelProtocol::minor_version, &KernelProtocol::flags,
                      &KernelProtocol::extended_flags, &KernelProtocol::max_write_size);
  }
};

// True if the kernel can map a file that is open for direct I/O with MAP_SHARED (Linux 6.6).
bool supports_shared_mappings(const fuse_init_in& offer);
bool supports_shared_mappings(const KernelProtocol& protocol);

// True if the kernel knows FUSE_EXPIRE_ONLY, as Linux 6.2 and some older distribution kernels do.
bool supports_name_expiry(const fuse_init_in& offer);

// Returns the reply to INIT. Fails if the kernel lacks a feature that correctness depends on.
Result<fuse_init_out> negotiate_protocol(const fuse_init_in& offer, bool has_acls,
                                         bool is_exported = false);

// Returns the further INIT flags that only save requests.
uint32_t choose_cache_flags(const fuse_init_in& offer, bool updates_access_times);

// Fails unless this binary can serve a mount on which another one has negotiated `protocol`.
Result<> check_inherited_protocol(const KernelProtocol& protocol);

}  // namespace rollfs
