// Verifies a bounded part of a file or a directory as it is on the disk.
#pragma once

#include "format/inode.h"
#include "fs/damage/home_reader.h"

namespace rollfs {

inline constexpr uint64_t kMaxPartSize = 4 * kMiB;

struct InodePart {
  RecordNumber number = 0;
  // The first file block or hash key. Key 0 includes the extended attributes and the times record.
  uint64_t key = 0;
  uint64_t max_block_count = kMaxPartSize / kBlockSize;  // Of data.
};

enum class DamagedStructure : uint8_t { kInode, kXattrs, kFileContent, kDirectoryContent };

struct Damage {
  DamagedStructure structure = DamagedStructure::kInode;
  Error cause;
};

struct PartCheck {
  std::optional<InodeFields> fields;  // Empty unless the record holds an inode with a name.
  uint64_t next_key = UINT64_MAX;     // Of the next part, if there is one.
  uint64_t read_size = 0;
  uint64_t block_count = 0;  // Of data, including unwritten blocks.
  uint64_t unverified_block_count = 0;
  std::optional<Damage> damage;  // The first.
  // The entries of a directory whose inode is damaged or missing.
  std::vector<BucketEntry> dangling_entries;
};

// Takes no lock: see home_reader.h. Fails only with an error that is not damage.
Task<Result<PartCheck>> check_inode_part(const Volume& volume, InodePart part);
// Succeeds if `index` has none.
Task<Result<>> check_times_record(const Volume& volume, DirectoryIndexFields index);
// Fails unless the record holds the inode `id`, with a link.
Task<Result<>> check_listed_inode(const Volume& volume, InodeId id);

}  // namespace rollfs
