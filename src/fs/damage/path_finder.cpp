#include "fs/damage/path_finder.h"

#include <climits>
#include <filesystem>

namespace rollfs {

Task<Result<BucketEntry>> find_entry_of_inode(const NamespaceServices& services,
                                              RecordNumber directory, RecordNumber number) {
  const InodeId id = CO_TRY(co_await services.inodes.identify_inode(directory));
  const LockedDirectory locked =
      CO_TRY(co_await services.resolver.lock_for_listing(id, /*cookie=*/0));
  Result<BucketEntry> found = make_error(ENOENT);
  const std::function<bool(const Bucket&)> search_bucket = [&](const Bucket& bucket) {
    for (const BucketEntry& entry : bucket.get_entries()) {
      if (entry.inode.number == number) {
        found = entry;
      }
    }
    return !found;
  };
  CO_TRY(co_await services.directories.visit_buckets(locked, 0, search_bucket));
  co_return found;
}

Task<Result<InodeId>> resolve_path(const NamespaceServices& services, std::string path) {
  InodeId id = kRootInode;
  for (const std::filesystem::path& component : std::filesystem::path(path).relative_path()) {
    const uint64_t hash = hash_name(component.native(), services.volume.superblock);
    const LockedDirectory directory =
        CO_TRY(co_await services.resolver.lock_for_listing(id, /*cookie=*/0));
    if (directory->get_fields().is_removed) {
      co_return make_error(ENOENT);
    }
    const LockedBucket bucket = CO_TRY(
        co_await services.directories.lock_bucket(directory, hash, LockMode::kProtectedRead));
    const BucketEntry* const entry = bucket->find(hash, component.native());
    if (entry == nullptr) {
      co_return make_error(ENOENT);
    }
    id = entry->inode;
  }
  co_return id;
}

Task<Result<std::string>> find_path(const NamespaceServices& services, RecordNumber directory,
                                    RecordNumber number) {
  std::string path;
  while (number != kRootInode.number) {
    if (path.size() > PATH_MAX) {
      co_return make_error(ENAMETOOLONG);
    }
    const BucketEntry entry = CO_TRY(co_await find_entry_of_inode(services, directory, number));
    path.insert(0, "/" + entry.name);
    const InodeId id = CO_TRY(co_await services.inodes.identify_inode(directory));
    const InodeFields fields = CO_TRY(co_await services.inodes.read_fields(id));
    number = std::exchange(directory, fields.parent.number);
  }
  co_return path.empty() ? "/" : path;
}

}  // namespace rollfs
