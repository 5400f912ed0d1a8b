// Loads the locks, inodes, small data and subdirectories of listed entries ahead of a program that
// visits them, such as `ls -l`, `du`, `tar -c` or `rm -r`.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <list>

#include "fs/directory/directory_cache.h"
#include "fs/inode/file_data.h"
#include "fs/policy/walk_detector.h"

namespace rollfs {

class SnapshotCache;

struct ListedInode {
  InodeId id;
  bool is_directory = false;
  uint64_t cookie = 0;
};

class WalkPrefetcher {
 public:
  WalkPrefetcher(Volume& volume, InodeCache& inodes, FileData& files, DirectoryCache& directories,
                 SnapshotCache& snapshots)
      : volume_(volume),
        inodes_(inodes),
        files_(files),
        directories_(directories),
        snapshots_(snapshots),
        tasks_(volume.get_loop()) {}

  // `entries` are the next ones that a listing of `directory` returned. `parent_number` is 0 if
  // unknown.
  void record_listing(RecordNumber directory, bool is_first_part,
                      const std::vector<ListedInode>& entries, RecordNumber parent_number = 0);
  // Returns how many entries record_listing() should get, even if the program has asked for fewer.
  size_t get_lookahead_count(RecordNumber directory);
  // As in Filesystem. The program then makes no lookup of those files, which count as *supplied*.
  Task<bool> load_listed_files(RecordNumber directory, uint64_t last_cookie);
  void record_lookup(RecordNumber directory, ListedInode entry);
  void record_read(InodeId id);
  void record_unlink(RecordNumber directory);
  void stop() { tasks_.cancel_all(); }

 private:
  struct Listing {
    RecordNumber directory = 0;
    std::shared_ptr<WalkDetector> walk;
    size_t depth = 0;                 // Below the first directory of `walk`.
    std::deque<ListedInode> entries;  // From the first one that the program has not visited.
    uint64_t last_cookie = 0;
    uint64_t last_supplied_cookie = 0;
    boost::unordered_flat_set<RecordNumber> supplied_files;  // Until their first read.
    InodeId last_id;                                         // Of the last lookup.
    size_t requested_count = 0;                              // At the front of `entries`.
    WalkKind requested_kind = WalkKind::kNone;
    int64_t window = 0;
    int64_t credit = 0;  // The weight of the entries that may still be requested.
  };

  // Moves the listing to the front. Returns null if there is none.
  Listing* use_listing(RecordNumber directory);
  void erase_listings(const std::function<bool(const Listing&)>& is_erased);
  void evict_listings();
  // Returns the files up to `last_cookie` that are being loaded.
  std::vector<RecordNumber> supply_files(Listing& listing, uint64_t last_cookie);
  void request_entries(Listing& listing);
  // `window` is the weight to load within a directory.
  void start_load(ListedInode entry, WalkKind kind, int64_t window);
  Task<> load_entry(ListedInode entry, WalkKind kind, int64_t window);
  Task<Result<>> load_file(InodeId id, WalkKind kind);
  Task<Result<>> load_directory(InodeId id, WalkKind kind, int64_t window);
  Task<Result<>> load_snapshot_inode(InodeId id, WalkKind kind, int64_t window);
  // The result starts the loads of the entries of a bucket, and returns false when `window` is
  // full.
  std::function<bool(const std::vector<BucketEntry>&)> make_entry_loader(WalkKind kind,
                                                                         int64_t window);

  Volume& volume_;
  InodeCache& inodes_;
  FileData& files_;
  DirectoryCache& directories_;
  SnapshotCache& snapshots_;
  std::list<Listing> listings_;  // The most recently used is at the front.
  boost::unordered_flat_map<RecordNumber, std::list<Listing>::iterator> listings_by_directory_;
  boost::unordered_flat_set<RecordNumber> loading_files_;  // For WalkKind::kAttributes.
  WaitQueue file_loaded_;
  TaskScope tasks_;
};

}  // namespace rollfs
