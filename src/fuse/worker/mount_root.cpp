#include "fuse/worker/mount_root.h"

#include <sys/stat.h>
#include <unistd.h>

#include <mutex>
#include <set>

#include "base/scope_exit.h"

namespace rollfs {
namespace {

struct OpeningThreads {
  std::unique_lock<std::mutex> lock;
  std::set<uint32_t>& ids;
};

OpeningThreads lock_opening_threads() {
  static std::mutex mutex;
  static std::set<uint32_t> ids;
  return {std::unique_lock(mutex), ids};
}

}  // namespace

FileDescriptor open_mount_root(const std::filesystem::path& mountpoint) {
  lock_opening_threads().ids.insert(::gettid());
  const ScopeExit end_open([] { lock_opening_threads().ids.erase(::gettid()); });
  return FileDescriptor(::open(mountpoint.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

bool try_answer_root_request(const Request& request, FuseChannel channel, InodeTable& table) {
  const fuse_in_header& header = request.header;
  if ((header.opcode != FUSE_GETATTR && header.opcode != FUSE_GETXATTR &&
       header.opcode != FUSE_OPENDIR) ||
      !table.get_inode(header.nodeid).is_directory ||
      !lock_opening_threads().ids.contains(header.pid)) {
    return false;
  }
  if (header.opcode == FUSE_GETATTR) {
    channel.invalidate_attributes(header.nodeid);  // Makes the kernel discard the reply.
    table.get_inode(header.nodeid).metadata.attributes.record_discarded_reply();
    channel.send_reply(header.unique, as_message(fuse_attr_out{.attr = {.mode = S_IFDIR}}));
  } else if (header.opcode == FUSE_GETXATTR) {
    channel.send_error(header.unique, EACCES);  // Of an ACL. The kernel then checks capabilities.
  } else {
    channel.send_reply(header.unique, as_message(fuse_open_out{}));
  }
  return true;
}

}  // namespace rollfs
