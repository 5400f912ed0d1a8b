// Lookups and listings.
#pragma once

#include "fs/directory/name_exclusion.h"
#include "fs/operations/attribute_operations.h"
#include "fs/policy/walk_prefetcher.h"
#include "fs/space/orphan_reclaimer.h"

namespace rollfs {

// Returns the hash of `name`, or the reason why it cannot name an entry.
Result<uint64_t> check_and_hash_name(std::string_view name, const Superblock& superblock);

// The bucket of a name, and the directory whose lock it requires.
struct LockedEntry {
  LockedDirectory directory;
  LockedBucket bucket;
  const BucketEntry* entry = nullptr;  // Null if the name is not in the bucket.
  // Set if the name is pending, which no bucket lock covers.
  std::optional<BucketEntry> pending_entry;

  void unlock() { *this = {}; }
};

class NameResolver {
 public:
  NameResolver(Volume& volume, InodeCache& inodes, ReferenceTable& references, BucketCache& buckets,
               DirectoryCache& directories, DirectorySharing& sharing,
               AttributeOperations& attributes, OrphanReclaimer& orphans, LockPredictor& predictor,
               WalkPrefetcher& prefetcher, PendingNames& pending_names);

  Task<Result<Entry>> lookup(InodeId parent, std::string_view name);
  // Completes a lookup of the existing name `locked`, however often other calls replace that name.
  Task<Result<Entry>> resolve_locked_entry(LockedEntry locked);
  Task<Result<std::vector<DirectoryEntry>>> read_directory(InodeId id, uint64_t cookie,
                                                           size_t max_count);
  // As in Filesystem.
  std::optional<Attributes> try_reference_file(RecordNumber number);
  // Briefly takes each lock of the entries of `id` in PR, for which their writers commit.
  Task<Result<>> lock_all_entries(InodeId id);
  // For the start of a listing, first moves the pending names of all nodes to their buckets.
  Task<Result<LockedDirectory>> lock_for_listing(InodeId id, uint64_t cookie);

 private:
  struct FoundEntry {
    InodeId id;
    uint32_t file_type = 0;
    RecordNumber bucket = 0;  // 0 for a pending name.
    LockGuard name_guard;     // Held if the kernel may cache the name.
  };

  Task<Result<LockedEntry>> lock_entry(InodeId parent, std::string_view name, uint64_t hash,
                                       bool accepts_pending_name);
  [[nodiscard]] bool should_lock_range(const LockedEntry& locked) const;
  FoundEntry copy_entry(const LockedEntry& locked);
  Task<Result<Entry>> resolve_unlocked_entry(InodeId parent, FoundEntry found);

  Volume& volume_;
  InodeCache& inodes_;
  ReferenceTable& references_;
  BucketCache& buckets_;
  DirectoryCache& directories_;
  DirectorySharing& sharing_;
  AttributeOperations& attributes_;
  OrphanReclaimer& orphans_;
  LockPredictor& predictor_;
  WalkPrefetcher& prefetcher_;
  PendingNames& pending_names_;
};

}  // namespace rollfs
