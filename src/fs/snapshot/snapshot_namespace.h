// The calls of Filesystem that read `.snapshots` and the files below it.
#pragma once

#include "fs/policy/walk_prefetcher.h"
#include "fs/snapshot/snapshot_cache.h"

namespace rollfs {

// Its inodes need no reference: a call fails with ESTALE once their snapshot is destroyed.
class SnapshotNamespace {
 public:
  SnapshotNamespace(Volume& volume, SnapshotCache& cache, FileData& files,
                    WalkPrefetcher& prefetcher)
      : volume_(volume), cache_(cache), files_(files), prefetcher_(prefetcher) {}

  // True if the name means kSnapshotListInode, unless a file has had it since before format 2.
  [[nodiscard]] bool is_reserved_name(InodeId parent, std::string_view name) const {
    return parent == kRootInode && name == kSnapshotListName;
  }
  [[nodiscard]] bool is_read_only_name(InodeId parent, std::string_view name) const {
    return is_snapshot_inode(parent) || is_reserved_name(parent, name);
  }
  // Completes the lookup of the reserved name, whose result in the live tree is `live_entry`.
  Task<Result<Entry>> resolve_reserved_name(Result<Entry> live_entry);

  Task<Result<Entry>> lookup(InodeId parent, std::string_view name);
  Task<Result<InodeId>> identify_inode(RecordNumber number);
  Task<Result<InodeId>> get_parent(InodeId directory);
  Task<Result<Entry>> lookup_inode(InodeId id);
  Task<Result<>> add_reference(InodeId id);
  Task<Result<Attributes>> get_attributes(InodeId id);
  Task<Result<Xattrs>> read_xattrs(InodeId id);
  Task<Result<SealState>> read_seal(InodeId id);
  Task<Result<AccessRules>> read_access_rules(InodeId id);
  Task<Result<std::vector<DirectoryEntry>>> read_directory(InodeId id, uint64_t cookie,
                                                           size_t max_count);
  Task<Result<BufferList>> read(InodeId id, uint64_t offset, size_t size);
  Task<Result<uint64_t>> seek(InodeId id, uint64_t offset, SeekTarget target);
  Task<Result<std::optional<uint64_t>>> read_lost_offset(InodeId id);

 private:
  Task<Result<Entry>> lookup_snapshot(std::string_view name);
  Task<Result<Attributes>> get_list_attributes();
  Task<Result<std::vector<DirectoryEntry>>> list_snapshots(uint64_t cookie, size_t max_count);
  Task<Result<std::vector<DirectoryEntry>>> list_entries(InodeId id, uint64_t cookie,
                                                         size_t max_count);
  // Fails with EISDIR for a directory.
  Task<Result<LockedSnapshotInode>> lock_file(InodeId id);

  Volume& volume_;
  SnapshotCache& cache_;
  FileData& files_;
  WalkPrefetcher& prefetcher_;
};

}  // namespace rollfs
