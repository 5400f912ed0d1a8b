// Reads structures from their home, past the caches and without locks. Unless the caller holds the
// covering lock in EX and has made a checkpoint, both a result and an error can be outdated.
#pragma once

#include "format/directory.h"
#include "fs/volume.h"

namespace rollfs {

// Fails with `error` unless that is damage. Only damage justifies a repair.
Result<> require_damage(const Error& error);
// Also accepts EIO while the disk serves another sector. That justifies an entry in the damage
// list.
Task<Result<>> require_read_failure(const Volume& volume, Error error);

// Fails with kErrorCorrupt if `number` is invalid, or the record is damaged or unwritten.
Task<Result<Metadata>> read_home_record(const Volume& volume, RecordNumber number);
Task<Result<DirectoryIndexRecord>> read_home_index(const Volume& volume, RecordNumber directory,
                                                   RecordNumber number);
Task<Result<std::vector<BucketEntry>>> read_home_bucket(const Volume& volume,
                                                        RecordNumber directory,
                                                        RecordNumber number);

struct HomeLeaf {
  Result<ExtentNode> node;  // Or the error of a node on the way to it.
  uint64_t end_key = 0;     // The first key after that node, or UINT64_MAX.
};

// Descends from `root` to the leaf of `key`.
Task<HomeLeaf> read_home_leaf(const Volume& volume, ExtentNode root, TreeKind kind, uint64_t key);

struct RecordBatch {
  std::vector<std::pair<RecordNumber, Metadata>> records;  // The intact ones, also if unused.
  RecordNumber end = 0;  // Where the next batch starts. It skips what a group has never used.
  uint64_t read_size = 0;
  Result<> read_status;  // An error other than damage, because of which `records` is incomplete.
};

// Unlike scan_group_records(), it needs no intact bitmap or group header, and can start anywhere.
class HomeRecordScanner {
 public:
  // Most groups of a large volume have no records, so this many are examined at once.
  static constexpr GroupIndex kGroupBatchSize = 64;

  explicit HomeRecordScanner(const Volume& volume) : volume_(volume) {}

  // Reads records of one group from `first` on, which is below get_record_end().
  Task<Result<RecordBatch>> read_batch(RecordNumber first);

 private:
  Task<Result<>> load_limit(GroupIndex group);

  const Volume& volume_;
  std::map<GroupIndex, uint64_t> limits_;  // The count of records past which a group uses none.
};

inline RecordNumber get_record_end(const Superblock& superblock) {
  return superblock.records_per_group * superblock.group_count;
}

}  // namespace rollfs
