// Nodes of the copy-on-write B+ tree that maps file blocks to disk blocks, and name hashes to
// directory buckets.
#pragma once

#include <algorithm>
#include <vector>

#include "format/block_checksum.h"
#include "format/sector.h"
#include "format/snapshot_set.h"

namespace rollfs {

// In a leaf of a file: `length` blocks from the file block `key` are at the disk block `value`.
// In a leaf of a directory: `length` hash keys from `key` belong to the bucket record `value`.
// In an interior node: the child whose first key is `key` is at the disk block `value`; length 1.
struct Extent {
  uint64_t key = 0;
  uint32_t length = 0;
  uint64_t value = 0;
  // In a leaf of a file only: the blocks are preallocated, have any content, and read as zeros.
  bool is_unwritten = false;
  // One for each block, or none. Unwritten extents and the leaves of a directory have none.
  std::vector<Checksum> checksums;
  // No earlier snapshot has the blocks. 0 in unwritten extents and in the leaves of a directory.
  Epoch birth_epoch = 0;

  [[nodiscard]] uint64_t get_end() const { return key + length; }
  // Returns the part of a file extent within the blocks [begin, end), which it must overlap.
  [[nodiscard]] Extent clip_to(uint64_t begin, uint64_t end) const;
  // True if `next` follows this extent both in the file and on the disk.
  [[nodiscard]] bool is_adjacent_to(const Extent& next) const {
    return get_end() == next.key && value + length == next.value;
  }
  [[nodiscard]] Extent to_unwritten() const { return {key, length, value, true}; }
  // `index` counts from the first block of the extent.
  [[nodiscard]] BlockPointer get_pointer(size_t index = 0) const {
    return {value + index, checksums.empty() ? kNoChecksum : checksums[index]};
  }
  bool operator==(const Extent&) const = default;
};

// Fails with kErrorCorrupt unless each block of `content` matches its checksum in the file extent.
Result<> verify_extent(const Superblock& superblock, const Extent& extent, ByteSpan content);

enum class TreeKind : uint8_t { kFile, kDirectory };

struct ExtentNode {
  uint16_t level = 0;           // 0 for a leaf.
  std::vector<Extent> extents;  // Sorted and disjoint. Only a root leaf can be empty.

  [[nodiscard]] bool has_birth_epochs() const {
    return std::ranges::any_of(extents,
                               [](const Extent& extent) { return extent.birth_epoch != 0; });
  }
  bool operator==(const ExtentNode&) const = default;
};

inline constexpr size_t kEncodedNodeHeaderSize = 4;
inline constexpr size_t kEncodedExtentSize = 20;  // Without checksums.

// Returns the encoded size of a new extent of one block.
inline size_t get_min_extent_size(const Superblock& superblock) {
  return kEncodedExtentSize + (superblock.has_format_2 ? sizeof(Checksum) : 0);
}
// Returns how many extents without checksums fit a node that is encoded in `size` bytes.
size_t get_extent_capacity(size_t size);
// Returns the bytes that `extents` take in a node.
size_t get_encoded_size(std::span<const Extent> extents);
// Returns the limit of get_encoded_size() for a node in a block.
size_t get_max_node_size();
// Keeps the longest prefix of `extents` that is encoded in `max_size` bytes, and returns the rest.
// Divides an extent with checksums, if possible at a multiple of 1 MiB in the file.
std::vector<Extent> split_extents(std::vector<Extent>& extents, size_t max_size);

// A root follows the header of its inode or directory index. Any other node is the whole payload of
// a block of type kExtentNode.
void append_extent_node(Bytes& output, const ExtentNode& node);
// Validates the order and the addresses of the extents. `bytes` must contain exactly one node.
Result<ExtentNode> decode_extent_node(ByteSpan bytes, TreeKind kind, const Superblock& superblock);
// Decodes the block that `reference`, an extent of a node at `parent_level`, points to.
Result<ExtentNode> decode_child_node(const Metadata& block, const Extent& reference,
                                     uint16_t parent_level, TreeKind kind,
                                     const Superblock& superblock);

}  // namespace rollfs
