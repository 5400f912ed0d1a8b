// The record of a file of any type.
#pragma once

#include "base/node_id.h"
#include "format/extent_node.h"
#include "format/record_history.h"

namespace rollfs {

// The low bits of a time since 1970. It repeats after 109 minutes.
using WrappingTime = std::chrono::duration<uint16_t, std::deci>;

// The values are part of the disk format.
enum class DataLoss : uint8_t {
  kNone,        // Also after a change by a release before 1.2.1.
  kUnreported,  // A node has lost acknowledged data, and no fsync has reported that.
  kTruncated,   // The file has since been truncated to size 0.
  kReported,    // By an fsync.
};

// See SharedMemoryRecovery. Each is zero if there is none.
struct SharedMemoryOwners {
  NodeId writer;
  uint32_t reader_tag = 0;  // From make_member_tag().

  bool operator==(const SharedMemoryOwners&) const = default;
};

// Never 0. Two incarnations in one slot can have the same tag.
inline uint32_t make_member_tag(NodeId id) {
  return static_cast<uint32_t>(id.incarnation << 12U) | (id.slot + 1U);
}

inline constexpr uint64_t kMaxFirstDeferredOffset = (uint64_t{1} << 56U) - 1;

struct InodeFields {
  uint32_t generation = 0;
  uint32_t mode = 0;
  // 0 for an orphan. 1 for a linked directory, whose subdirectories its index counts.
  uint32_t link_count = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint32_t device_number = 0;
  // A truncation is unfinished: extents past `size` may exist, and are not part of the file.
  // Otherwise only unwritten ones may.
  bool has_extents_past_end = false;
  // An orphan whose reclaim has begun. Parts of it may be gone, so no node may reference it again.
  bool is_being_freed = false;
  // Until when this orphan waits for a failed node, if it has begun to since its last reference.
  std::optional<WrappingTime> reclaim_time;
  uint64_t size = 0;         // The bytes from `size` to the end of its block are zero.
  uint64_t block_count = 0;  // The sum of the lengths of the leaf extents.
  Timestamp access_time;
  Timestamp modification_time;  // Unused in a directory: see DirectoryIndexFields.
  Timestamp change_time;
  RecordNumber index_record = 0;  // Directories only.
  InodeId parent;                 // Directories only. The root is its own parent.
  // Regular files only. Hole punching is unfinished: extents may exist in the file blocks
  // [hole_begin, hole_end), and are not part of the file. Otherwise both are 0.
  uint64_t hole_begin = 0;
  uint64_t hole_end = 0;
  bool hole_keeps_blocks = false;  // The extents in the hole become unwritten instead of free.
  BlockNumber xattr_block = 0;     // 0 if there is no extended attribute.
  DataLoss data_loss = DataLoss::kNone;
  SharedMemoryOwners owners;  // Regular files only.

  // The record has the layout of format 2. Otherwise it stores none of the following fields.
  bool has_format_2 = false;
  bool is_system_file = false;   // The superblock names it, and no directory.
  bool is_sealed = false;        // The data and the size never change again.
  bool seals_on_close = false;   // Also in a directory, for its new files.
  bool is_project_root = false;  // A directory that does not share the project of its parent.
  bool is_converted = false;     // A regular file that was created on format 1.
  // Regular files only. The mount that may have writable pages of the file, or 0.
  uint32_t write_intent = 0;
  // Regular files only. That mount may have writable pages of blocks without a written extent. An
  // orphan with a `reclaim_time` cannot store it.
  bool has_mapped_holes = false;
  uint32_t data_version = 0;    // Regular files only. Each change of the data raises it. It wraps.
  uint32_t xattr_checksum = 0;  // Of `xattr_block`, or 0 if it has none.
  Epoch xattr_birth_epoch = 0;
  uint32_t project_id = 0;
  // Except in a directory: the directory of the last create, link or rename, or 0 if unknown.
  RecordNumber last_parent = 0;
  bool has_zeros_past_end = false;  // Written extents past `size` may exist, and hold zeros.
  bool has_removed_link = false;    // Otherwise `last_parent` certainly has a name of the file.
  // A slot table still has the orphan entry from its creation by O_TMPFILE, also if it has a link.
  bool is_temporary = false;
  // Regular files only. A node may have acknowledged data from this byte on without a commit, or
  // a repair has dropped some of it. The layout of format 1 can store the value 0.
  std::optional<uint64_t> first_deferred_offset;
  RecordHistory history;

  [[nodiscard]] bool has_unfinished_hole() const { return hole_end != 0; }
  bool operator==(const InodeFields&) const = default;
};

struct InodeRecord {
  InodeFields fields;
  ExtentNode root;  // Maps the data of a regular file, or the target of a symbolic link.

  bool operator==(const InodeRecord&) const = default;
};

// In the payload: those of the history, and of the incarnation in SharedMemoryOwners::writer.
inline constexpr size_t kInodeHistoryOffset = 116;
inline constexpr size_t kInodeWriterOffset = 110;

bool has_inode_history(ByteSpan payload);

// Returns how many extents without checksums fit a root. Both formats have the same capacity, so
// that a conversion needs no block.
size_t get_inode_root_capacity(const Superblock& superblock);
// Returns the maximum encoded size of a root with checksums, including its header.
size_t get_inode_root_size(const Superblock& superblock);
Bytes encode_inode(const InodeFields& fields, const ExtentNode& root);
Result<InodeRecord> decode_inode(const Metadata& metadata, const Superblock& superblock);

}  // namespace rollfs
