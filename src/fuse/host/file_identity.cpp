#include "fuse/host/file_identity.h"

#include <sys/random.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <csignal>

namespace rollfs {
namespace {

// The kernel forwards a name of this namespace without a check or a lock.
constexpr const char* kIdentityXattr = "system.rollfs.identity";

struct FileIdentity {
  uint64_t secret = 0;
  uint64_t device = 0;
  RecordNumber inode_number = 0;
};

// Any user can put a FUSE filesystem under an overlay, and answer the request.
uint64_t get_process_secret() {
  static const uint64_t secret = [] {
    uint64_t value = 0;
    CHECK(::getentropy(&value, sizeof(value)) == 0);
    return value;
  }();
  return secret;
}

}  // namespace

// Only a file that is directly on a FUSE mount has a handle of that size.
CachedStatus identify_file(const std::filesystem::path& link, dev_t device) {
  CachedStatus status = get_cached_status(link);
  if (FileIdentity identity;
      status.device != device && status.is_regular_file &&
      status.block_size >= kMinReportedBlockSize && !read_fuse_generation(link) &&
      ::getxattr(link.c_str(), kIdentityXattr, &identity, sizeof(identity)) == sizeof(identity) &&
      identity.secret == get_process_secret() && identity.device == device) {
    status.device = device;
    status.inode_number = identity.inode_number;
  }
  return status;
}

bool try_answer_identity_request(FuseChannel channel, const Request& request, dev_t device,
                                 RecordNumber inode_number) {
  const fuse_in_header& header = request.header;
  ArgumentReader arguments(request.arguments);
  const uint32_t capacity = arguments.read<fuse_getxattr_in>().size;
  if (arguments.read_string() != kIdentityXattr) {
    return false;
  }
  const bool is_own_thread = ::tgkill(::getpid(), static_cast<pid_t>(header.pid), 0) == 0;
  if (is_own_thread && capacity == sizeof(FileIdentity)) {
    channel.send_reply(header.unique,
                       as_message(FileIdentity{get_process_secret(), device, inode_number}));
  } else {
    channel.send_error(header.unique, EOPNOTSUPP);
  }
  return true;
}

}  // namespace rollfs
