#include "fs/inode/writeback_directories.h"

namespace rollfs {
namespace {

// Ends the search if damaged parent pointers form a cycle.
constexpr int kMaxDepth = 256;

}  // namespace

Result<> check_writeback_xattr(const XattrChange& change, const Inode& inode) {
  if (change.name != kWritebackXattr || !change.value) {
    return {};
  }
  if (!inode.is_directory()) {
    return make_error(ENOTDIR);
  }
  return change.value == "0" || change.value == "1" ? Result<>() : make_error(EINVAL);
}

bool WritebackDirectories::contains_file(Inode& file, InodeId directory) {
  if (!is_enabled_ || file.get_fields().link_count > 1 || !is_writeback(directory)) {
    return false;
  }
  if (file.name_state == NameState::kUnknown) {
    file.name_state = NameState::kCheckRequested;
  }
  return file.name_state == NameState::kCurrent;
}

bool WritebackDirectories::is_writeback(InodeId directory) {
  for (int depth = 0; depth < kMaxDepth && directory != InodeId{}; ++depth) {
    const std::shared_ptr<Inode> inode = inodes_.find(directory.number);
    if (!inode || !inode->xattrs.is_loaded()) {
      if (tasks_.get_task_count() == 0) {
        tasks_.spawn(load_directory(directory));
      }
      return false;
    }
    if (inode->get_id() != directory) {
      return false;
    }
    if (const std::string* value = inode->xattrs.find(kWritebackXattr)) {
      return *value == "1";
    }
    directory = directory == kRootInode ? InodeId{} : inode->get_fields().parent;
  }
  return false;
}

Task<> WritebackDirectories::load_directory(InodeId directory) {
  if (const auto inode = co_await inodes_.lock(directory, LockMode::kProtectedRead)) {
    std::ignore = co_await (*inode)->xattrs.load();
  }
}

}  // namespace rollfs
