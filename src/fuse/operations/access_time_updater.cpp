#include "fuse/operations/access_time_updater.h"

#include <fcntl.h>
#include <sys/mount.h>

#include "fuse/data/program_pages.h"
#include "fuse/state/descriptor_counts.h"

namespace rollfs {
namespace {

constexpr Duration kMaxAccessTimeAge = 24h;

bool is_access_time_outdated(const Attributes& file, WallTime now) {
  return file.access_time <= std::max(file.modification_time, file.change_time) ||
         file.access_time.seconds <= (now - kMaxAccessTimeAge).time_since_epoch() / 1s;
}

}  // namespace

bool AccessTimeUpdater::is_access(const Request& request, const KernelInode& inode,
                                  const PageInvalidator& pages) const {
  if ((mount_flags_ & (MS_NOATIME | MS_RDONLY)) != 0) {
    return false;
  }
  const uint32_t opcode = request.header.opcode;
  const bool is_listing = opcode == FUSE_READDIR || opcode == FUSE_READDIRPLUS;
  if (opcode == FUSE_READ || (is_listing && (mount_flags_ & MS_NODIRATIME) == 0)) {
    return (request.get_argument<fuse_read_in>().flags & O_NOATIME) == 0;
  }
  if (opcode == FUSE_OPEN) {
    const uint32_t flags = request.get_argument<fuse_open_in>().flags;
    const bool is_program =
        get_file_use(flags) == ExclusiveUse::kExecute || may_load_library(request, inode);
    return (flags & O_NOATIME) == 0 &&
           (request.has_immutable_file || (is_program && pages.has_pages(request.header.nodeid)));
  }
  return opcode == FUSE_READLINK || opcode == FUSE_COPY_FILE_RANGE;
}

Task<Result<>> AccessTimeUpdater::record_access(const Request& request, InodeId id) {
  // The update needs the inode lock in EX, whose conversion can wait for a locked page.
  if (request.is_page_read()) {
    background_updates_.spawn(update_if_outdated(id, request.header.nodeid));
  } else {
    co_await update_if_outdated(id, request.header.nodeid);
  }
  co_return {};
}

Task<> AccessTimeUpdater::update_if_outdated(InodeId id, KernelInodeId inode) {
  if (!updating_files_.insert(id).second) {
    co_return;
  }
  if (const Result<Attributes> file = co_await filesystem_.get_provisional_attributes(id);
      file && file->link_count > 0 && is_access_time_outdated(*file, loop_.get_wall_time())) {
    std::ignore = co_await filesystem_.set_attributes(
        id, {.access_time = CurrentTime{}, .keeps_change_time = true});
    metadata_cache_.invalidate_attributes(inode);
  }
  updating_files_.erase(id);
}

}  // namespace rollfs
