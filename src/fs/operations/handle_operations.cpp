#include "fs/operations/handle_operations.h"

namespace rollfs {

// Both operations first give a directory its path in the kernel. That would search the parent
// itself, and give ESTALE if a rename came in between (reconnect_one() in fs/exportfs/expfs.c).
Task<Result<InodeId>> HandleOperations::get_parent(InodeId directory) {
  if (directory != kRootInode) {
    co_await watcher_.follow_directory(directory, /*pin=*/nullptr);
  }
  const InodeFields fields = CO_TRY(co_await inodes_.read_fields(directory));
  if (fields.link_count == 0) {
    co_return make_error(ESTALE);
  }
  co_return fields.parent;
}

Task<Result<Entry>> HandleOperations::lookup_inode(InodeId id) {
  InodeReference reference;
  if (id != kRootInode) {
    reference = CO_TRY(co_await references_.acquire(id));
    const InodeFields fields = CO_TRY(co_await inodes_.read_stat_fields(id));
    if (S_ISDIR(fields.mode)) {
      co_await watcher_.follow_directory(id, /*pin=*/nullptr);
    }
  }
  const Attributes attributes = CO_TRY(co_await attributes_.get_attributes(id));
  if (attributes.link_count == 0) {
    co_return make_error(ESTALE);
  }
  reference.pass_to_caller();
  co_return Entry{attributes};
}

}  // namespace rollfs
