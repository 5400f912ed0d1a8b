#include "fs/inode/durability_resolver.h"

#include "base/log.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

// Ends the search if damaged parent pointers form a cycle.
constexpr int kMaxDepth = 256;
// "1" or "0". Only releases before 1.2.1 apply it.
constexpr std::string_view kWritebackXattr = "user.rollfs.writeback";

// Returns 0 for the root.
RecordNumber get_parent_number(const Inode& directory) {
  return directory.get_id() == kRootInode ? 0 : directory.get_fields().parent.number;
}

}  // namespace

Result<> check_durability_xattr(const XattrChange& change, const Inode& inode) {
  const bool is_obsolete = change.name == kWritebackXattr;
  if (!change.value || (change.name != kDurabilityXattr && !is_obsolete)) {
    return {};
  }
  if (!inode.is_directory()) {
    return make_error(ENOTDIR);
  }
  if (is_obsolete ? change.value != "0" && change.value != "1" : !parse_durability(*change.value)) {
    log_warning("refused a value of {}: it must be {}", change.name,
                is_obsolete ? "0 or 1" : "write or close");
    return make_error(EINVAL);
  }
  if (is_obsolete) {
    log_warning("{} has no effect; use {}=close", kWritebackXattr, kDurabilityXattr);
  }
  return {};
}

DurabilityMode DurabilityResolver::find_durability(const InodeFields& file) {
  RecordNumber directory =
      file.link_count > 1 || file.has_removed_link || file.is_converted ? 0 : file.last_parent;
  for (int depth = 0; depth < kMaxDepth && directory != 0; ++depth) {
    const std::shared_ptr<Inode> inode = inodes_.find(directory);
    if (!inode || !inode->is_directory() || !inode->xattrs.is_loaded()) {
      // The directory of an orphan may have been freed.
      if (file.link_count > 0 && tasks_.get_task_count() == 0) {
        tasks_.spawn(then(load_directories(directory), [](const Result<>&) { return Task<>(); }));
      }
      return DurabilityMode::kWrite;
    }
    if (const std::string* value = inode->xattrs.find(kDurabilityXattr)) {
      return parse_durability(*value).value_or(DurabilityMode::kWrite);
    }
    directory = get_parent_number(*inode);
  }
  return directory == 0 ? volume_.durability : DurabilityMode::kWrite;
}

Task<Result<>> DurabilityResolver::load_directories(RecordNumber directory) {
  for (int depth = 0; depth < kMaxDepth && directory != 0; ++depth) {
    const InodeId id = CO_TRY(co_await inodes_.identify_inode(directory));
    const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kProtectedRead));
    CO_TRY(co_await inode->xattrs.load());
    directory = get_parent_number(*inode);
  }
  co_return {};
}

}  // namespace rollfs
