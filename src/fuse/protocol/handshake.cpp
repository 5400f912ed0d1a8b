#include "fuse/protocol/handshake.h"

#include <unistd.h>

#include "fs/filesystem.h"
#include "fuse/protocol/kernel_release.h"

namespace rollfs {
namespace {

constexpr uint32_t kMinorVersion = 38;

// Without FUSE_ASYNC_READ, readahead locks pages whose READ is not sent yet, which would block
// PageInvalidator.
constexpr uint32_t kRequiredFlags = FUSE_ASYNC_READ | FUSE_BIG_WRITES | FUSE_PARALLEL_DIROPS |
                                    FUSE_MAX_PAGES | FUSE_HANDLE_KILLPRIV_V2 | FUSE_POSIX_LOCKS |
                                    FUSE_FLOCK_LOCKS;
// A default ACL overrides the umask, so the kernel must leave that to the filesystem.
constexpr uint32_t kAclFlags = FUSE_POSIX_ACL | FUSE_DONT_MASK | FUSE_SETXATTR_EXT;
constexpr uint32_t kCacheFlags = FUSE_CACHE_SYMLINKS | FUSE_DO_READDIRPLUS | FUSE_READDIRPLUS_AUTO;
// FUSE_DIRECT_IO_ALLOW_MMAP as a bit of `flags2`. The headers of Linux 6.1 lack it.
constexpr uint32_t kAllowMmapFlag = 1U << (36U - 32U);

}  // namespace

bool supports_shared_mappings(const fuse_init_in& offer) {
  return (offer.flags & FUSE_INIT_EXT) != 0 && (offer.flags2 & kAllowMmapFlag) != 0;
}

bool supports_shared_mappings(const KernelProtocol& protocol) {
  return (protocol.extended_flags & kAllowMmapFlag) != 0;
}

bool supports_name_expiry(const fuse_init_in& offer) {
  return (offer.flags & FUSE_INIT_EXT) != 0 && (offer.flags2 & (FUSE_HAS_EXPIRE_ONLY >> 32U)) != 0;
}

Result<fuse_init_out> negotiate_protocol(const fuse_init_in& offer, bool has_acls,
                                         bool is_exported) {
  const uint32_t flags =
      kRequiredFlags | (has_acls ? kAclFlags : 0) | (is_exported ? FUSE_EXPORT_SUPPORT : 0);
  const uint32_t missing_flags = flags & ~offer.flags;
  if (offer.major != FUSE_KERNEL_VERSION || missing_flags != 0) {
    return make_error(
        EPROTO,
        "the kernel offers FUSE protocol {}.{} without the INIT flags {:#x}; rollfs "
        "requires protocol 7.33 (Linux 5.11; 5.13 with ACLs) or a later minor version",
        offer.major, offer.minor, missing_flags);
  }
  const bool allows_mmap = supports_shared_mappings(offer);
  // The background limit is the maximum, because a withheld READ would block PageInvalidator too.
  return fuse_init_out{
      .major = FUSE_KERNEL_VERSION,
      .minor = std::min(offer.minor, kMinorVersion),
      .max_readahead = offer.max_readahead,
      .flags = flags | (allows_mmap ? FUSE_INIT_EXT : 0),
      .max_background = UINT16_MAX,
      .congestion_threshold = UINT16_MAX,
      .max_write = Filesystem::kMaxTransferSize,
      .time_gran = 1,
      .max_pages = static_cast<uint16_t>(Filesystem::kMaxTransferSize / ::getpagesize()),
      .flags2 = allows_mmap ? kAllowMmapFlag : 0};
}

// ReplyTracker needs FUSE_EXPIRE_ONLY for a listing. With FUSE_READDIRPLUS_AUTO, a program such as
// `du`, which reads all names first, gets the inodes of only one reply. Without it, a listing takes
// five times the requests, which is too many while a reply has only one page.
uint32_t choose_cache_flags(const fuse_init_in& offer, bool updates_access_times) {
  uint32_t flags = updates_access_times ? 0 : FUSE_CACHE_SYMLINKS;
  if (supports_name_expiry(offer)) {
    flags |= FUSE_DO_READDIRPLUS | (is_kernel_at_least("6.16") ? 0 : FUSE_READDIRPLUS_AUTO);
  }
  return flags & offer.flags;
}

Result<> check_inherited_protocol(const KernelProtocol& protocol) {
  constexpr uint32_t kKnownFlags =
      kRequiredFlags | kAclFlags | kCacheFlags | FUSE_EXPORT_SUPPORT | FUSE_INIT_EXT;
  const auto combine_flags = [](uint64_t low, uint64_t high) { return low | (high << 32U); };
  const uint64_t flags = combine_flags(protocol.flags, protocol.extended_flags);
  const uint64_t unknown_flags = flags & ~combine_flags(kKnownFlags, kAllowMmapFlag);
  const uint64_t missing_flags = kRequiredFlags & ~flags;
  if (unknown_flags != 0 || missing_flags != 0) {
    return make_error(EPROTO,
                      "the mount has the unsupported FUSE INIT flags {:#x} and lacks the required "
                      "flags {:#x}; only a new mount can change them",
                      unknown_flags, missing_flags);
  }
  if (protocol.minor_version > kMinorVersion ||
      protocol.max_write_size > Filesystem::kMaxTransferSize) {
    return make_error(EPROTO,
                      "the mount uses FUSE protocol 7.{} and writes of {} bytes, but the limits "
                      "are 7.{} and {}; only a new mount can change them",
                      protocol.minor_version, protocol.max_write_size, kMinorVersion,
                      Filesystem::kMaxTransferSize);
  }
  return {};
}

}  // namespace rollfs
