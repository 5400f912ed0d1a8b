// The records of a directory besides its inode: one index, its buckets and its shared timestamp.
#pragma once

#include <string>

#include "format/extent_node.h"
#include "format/record_history.h"

namespace rollfs {

// The leaf extents of an index partition [0, kHashKeyCount), until the directory is being freed.
inline constexpr uint32_t kHashKeyCount = uint32_t{1} << 31;

// False for "", ".", "..", and a name with a slash or a null byte.
bool is_valid_name(std::string_view name);
uint64_t hash_name(std::string_view name, const Superblock& superblock);
inline uint64_t get_hash_key(uint64_t name_hash) { return name_hash >> 33; }

struct DirectoryIndexFields {
  RecordNumber directory = 0;  // The inode.
  bool is_shared = false;      // Several nodes write, so each bucket is under its own lock.
  bool is_removed = false;     // The inode is an orphan.
  // Only lock values of buckets with this epoch are current. Random.
  uint64_t bucket_epoch = 0;
  uint32_t subdirectory_count = 0;
  Timestamp modification_time;
  Timestamp change_time;
  RecordNumber times_record = 0;  // 0 until the directory is first shared.
  SlotIndex last_writer = 0;
  uint16_t writer_change_count = 0;  // Recent changes of `last_writer`.
  RecordHistory history;
  // If not 0, the tallies of this term add to the times and to `subdirectory_count`.
  uint64_t term = 0;

  [[nodiscard]] bool has_term() const { return term != 0; }
  bool operator==(const DirectoryIndexFields&) const = default;
};

struct DirectoryIndexRecord {
  DirectoryIndexFields fields;
  ExtentNode root;

  bool operator==(const DirectoryIndexRecord&) const = default;
};

inline constexpr size_t kIndexHistoryOffset = 60;  // In the payload.

size_t get_index_root_capacity(const Superblock& superblock);
Bytes encode_directory_index(const DirectoryIndexFields& fields, const ExtentNode& root);
Result<DirectoryIndexRecord> decode_directory_index(const Metadata& metadata,
                                                    const Superblock& superblock);

struct BucketEntry {
  uint64_t hash = 0;  // Of the name. Not stored.
  std::string name;
  InodeId inode;
  uint32_t file_type = 0;  // The S_IFMT bits.

  bool operator==(const BucketEntry&) const = default;
};

// The encoded entries of one bucket never exceed the payload of one block.
inline constexpr size_t kMaxBucketSize = kBlockSize - kEnvelopeSize;

size_t get_encoded_entry_size(std::string_view name);
// Entries are sorted by hash, then by name.
Bytes encode_bucket_entries(const std::vector<BucketEntry>& entries);
Result<std::vector<BucketEntry>> decode_bucket_entries(ByteSpan bytes,
                                                       const Superblock& superblock);

struct BucketRecord {
  RecordNumber directory = 0;  // The inode.
  // If not 0, a block of type kBucketBlock whose payload is the encoded entries.
  BlockNumber block = 0;
  Bytes inline_entries;             // The encoded entries if `block` is 0.
  Checksum checksum = kNoChecksum;  // Of `block`. Only in format 2.
  RecordHistory history;
  Epoch birth_epoch = 0;  // Of `block`.

  bool operator==(const BucketRecord&) const = default;
};

inline constexpr size_t kBucketHistoryOffset = 8;  // In the payload.

bool has_bucket_history(ByteSpan payload);
size_t get_bucket_inline_capacity(const Superblock& superblock);
Bytes encode_bucket(const BucketRecord& bucket);
Result<BucketRecord> decode_bucket(const Metadata& metadata, const Superblock& superblock);

// The time of the latest change that the writers of a shared directory have published.
struct DirectoryTimesRecord {
  RecordNumber directory = 0;  // The inode.
  Timestamp modification_time;
  SlotIndex last_writer = 0;
  Timestamp writer_change_time;  // When `last_writer` last changed.
  RecordHistory history;

  bool operator==(const DirectoryTimesRecord&) const = default;
};

inline constexpr size_t kDirectoryTimesSize = 34;  // With an empty history.

Bytes encode_directory_times(const DirectoryTimesRecord& times);
Result<DirectoryTimesRecord> decode_directory_times(const Metadata& metadata);

}  // namespace rollfs
