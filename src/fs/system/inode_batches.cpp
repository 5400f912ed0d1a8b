#include "fs/system/inode_batches.h"

#include "base/log.h"

namespace rollfs {

Task<Result<>> skip_if_freed_or_damaged(std::string_view action, uint64_t number,
                                        Task<Result<>> task) {
  const Result<> result = co_await task;
  if (!result && result.error().code == kErrorCorrupt) {
    log_error("cannot {} {}: {}", action, number, result.error().to_string());
    co_return {};
  }
  co_return !result && result.error().code == ESTALE ? Result<>() : result;
}

// A name that becomes pending after the first batch is newer than the start of the listing.
Task<Result<EntryBatch>> read_entry_batch(const NamespaceServices& services, InodeId directory,
                                          uint64_t first_key, size_t min_count) {
  const LockedDirectory locked = CO_TRY(co_await services.resolver.lock_for_listing(
      directory, /*cookie=*/first_key == 0 ? 0 : UINT64_MAX));
  EntryBatch batch;
  const std::function<bool(const Bucket&)> collect_entries = [&](const Bucket& bucket) {
    for (const BucketEntry& entry : bucket.get_entries()) {
      if (get_hash_key(entry.hash) >= first_key) {
        (S_ISDIR(entry.file_type) ? batch.subdirectories : batch.files).push_back(entry.inode);
      }
    }
    if (batch.files.size() + batch.subdirectories.size() < min_count) {
      return true;
    }
    batch.next_key = get_hash_key(bucket.get_entries().back().hash) + 1;
    return false;
  };
  if (!locked->get_fields().is_removed) {
    CO_TRY(co_await services.directories.visit_buckets(locked, first_key, collect_entries));
  }
  co_return batch;
}

Task<Result<>> flush_and_release_inodes(const NamespaceServices& services,
                                        std::vector<InodeId> ids) {
  const Volume& volume = services.volume;
  std::vector<uint64_t> offsets;
  offsets.reserve(ids.size());
  for (const InodeId id : ids) {
    offsets.push_back(volume.superblock.get_record_offset(id.number));
  }
  CO_TRY(co_await volume.log.flush_sectors(std::move(offsets)));
  for (const InodeId id : ids) {
    if (!services.references.find(id.number)) {
      volume.locks.release_when_idle(make_lock_name(LockType::kInode, id.number));
    }
  }
  co_return {};
}

void release_directory_locks(const NamespaceServices& services, InodeId directory) {
  if (!services.references.find(directory.number)) {
    for (const LockType type :
         {LockType::kPendingNames, LockType::kDirectoryIndex, LockType::kInode}) {
      services.volume.locks.release_when_idle(make_lock_name(type, directory.number));
    }
  }
}

}  // namespace rollfs
