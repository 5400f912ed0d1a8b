#include "fsck/stale_attributes.h"

#include <sys/stat.h>

#include "format/acl.h"

namespace rollfs {
namespace {

class StaleDirectoryFinder {
 public:
  StaleDirectoryFinder(EventLoop& loop, const SnapshotTree& old_tree, const SnapshotTree& new_tree,
                       RestoredInodes inodes)
      : loop_(loop), old_tree_(old_tree), new_tree_(new_tree), inodes_(std::move(inodes)) {}

  Task<Result<std::set<RecordNumber>>> run() {
    inodes_.created.erase(kRootInode.number);
    inodes_.updated_directories.erase(kRootInode.number);
    CO_TRY(co_await run_for_each(loop_, inodes_.updated_directories,
                                 std::bind_front(&StaleDirectoryFinder::compare_names, this)));
    std::map<RecordNumber, std::set<RecordNumber>> descendants;
    for (const RecordNumber inode : inodes_.created) {
      for (const SnapshotName& name : new_tree_.get_names(inode)) {
        descendants[find_kept_ancestor(name.directory)].insert(inode);
      }
    }
    descendants.erase(kRootInode.number);  // restic stores none of its attributes.
    CO_TRY(co_await run_for_each(loop_, descendants, [this](const auto& entry) {
      return check_descendants(entry.first, entry.second);
    }));
    co_return std::move(stale_directories_);
  }

 private:
  // The depth is bounded, since damage can form a cycle.
  [[nodiscard]] RecordNumber find_kept_ancestor(RecordNumber directory) const {
    for (size_t depth = 0; inodes_.created.contains(directory) && depth < inodes_.created.size();
         ++depth) {
      directory = new_tree_.get_names(directory).begin()->directory;
    }
    return directory;
  }

  Task<Result<>> compare_names(RecordNumber directory) {
    const Xattrs before = CO_TRY(co_await old_tree_.read_xattrs(directory));
    const Xattrs after = CO_TRY(co_await new_tree_.read_xattrs(directory));
    if (!std::ranges::all_of(before,
                             [&](const auto& xattr) { return after.contains(xattr.first); })) {
      stale_directories_.insert(directory);
    }
    co_return {};
  }

  // restic updates a directory after its entries, so those inherit the old default ACL.
  Task<Result<>> check_descendants(RecordNumber directory,
                                   const std::set<RecordNumber>& descendants) {
    const Xattrs xattrs = CO_TRY(co_await old_tree_.read_xattrs(directory));
    const auto default_acl = xattrs.find(std::string(kDefaultAclXattr));
    if (default_acl == xattrs.end()) {
      co_return {};
    }
    const bool inherits_access_acl = !CO_TRY(Acl::decode(default_acl->second)).is_minimal();
    co_return co_await run_for_each(loop_, descendants, [&](RecordNumber inode) {
      return check_inheritance(directory, inode, inherits_access_acl);
    });
  }

  Task<Result<>> check_inheritance(RecordNumber directory, RecordNumber inode,
                                   bool inherits_access_acl) {
    const uint32_t mode = CO_TRY(co_await new_tree_.read_inode(inode)).mode;
    const Xattrs xattrs = CO_TRY(co_await new_tree_.read_xattrs(inode));
    if ((inherits_access_acl && !S_ISLNK(mode) && !xattrs.contains(std::string(kAccessAclXattr))) ||
        (S_ISDIR(mode) && !xattrs.contains(std::string(kDefaultAclXattr)))) {
      stale_directories_.insert(directory);
    }
    co_return {};
  }

  EventLoop& loop_;
  const SnapshotTree& old_tree_;
  const SnapshotTree& new_tree_;
  RestoredInodes inodes_;
  std::set<RecordNumber> stale_directories_;
};

}  // namespace

Task<Result<std::set<RecordNumber>>> find_stale_directories(EventLoop& loop,
                                                            const SnapshotTree& old_tree,
                                                            const SnapshotTree& new_tree,
                                                            RestoredInodes inodes) {
  StaleDirectoryFinder finder(loop, old_tree, new_tree, std::move(inodes));
  co_return co_await finder.run();
}

}  // namespace rollfs
