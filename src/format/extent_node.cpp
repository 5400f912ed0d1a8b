#include "format/extent_node.h"

namespace rollfs {
namespace {

constexpr uint16_t kMaxLevel = 8;
// Of the length in a leaf of a file. A group has at most 2^28 blocks.
constexpr uint32_t kUnwrittenBit = uint32_t{1} << 31;

struct DiskNodeHeader {
  Le16 level;
  Le16 extent_count;
};

struct DiskExtent {
  Le64 key;
  Le32 length;
  Le64 value;
};
static_assert(sizeof(DiskNodeHeader) == 4 && sizeof(DiskExtent) == 20);

bool has_valid_value(const Extent& extent, uint16_t level, TreeKind kind,
                     const Superblock& superblock) {
  if (level == 0 && kind == TreeKind::kDirectory) {
    return extent.length > 0 && superblock.is_valid_record(extent.value);
  }
  return (level == 0 || extent.length == 1) &&
         superblock.is_valid_block_range(extent.value, extent.length);
}

}  // namespace

size_t get_extent_capacity(size_t size) {
  return (size - sizeof(DiskNodeHeader)) / sizeof(DiskExtent);
}

void append_extent_node(Bytes& output, const ExtentNode& node) {
  // The output stays cached with its inode, so its capacity must not double.
  output.reserve(output.size() + sizeof(DiskNodeHeader) +
                 (node.extents.size() * sizeof(DiskExtent)));
  append_packed(output, DiskNodeHeader{node.level, static_cast<uint16_t>(node.extents.size())});
  for (const Extent& extent : node.extents) {
    const uint32_t length = extent.length | (extent.is_unwritten ? kUnwrittenBit : 0);
    append_packed(output, DiskExtent{extent.key, length, extent.value});
  }
}

Result<ExtentNode> decode_extent_node(ByteSpan bytes, TreeKind kind, const Superblock& superblock) {
  ByteReader reader(bytes);
  const auto header = reader.read<DiskNodeHeader>();
  if (reader.has_failed() || header.level > kMaxLevel ||
      reader.get_remaining().size() != header.extent_count * sizeof(DiskExtent) ||
      (header.level > 0 && header.extent_count == 0)) {
    return make_error(kErrorCorrupt, "malformed extent node: level {}, {} extents in {} bytes",
                      header.level.value(), header.extent_count.value(), bytes.size());
  }
  ExtentNode node{.level = header.level};
  node.extents.reserve(header.extent_count);
  uint64_t previous_end = 0;
  while (!reader.is_complete()) {
    const auto encoded = reader.read<DiskExtent>();
    const uint32_t flag =
        kind == TreeKind::kFile && node.level == 0 ? encoded.length & kUnwrittenBit : 0;
    const Extent extent{encoded.key, encoded.length & ~flag, encoded.value, flag != 0};
    if (extent.key < previous_end || extent.key > kMaxFileSize / kBlockSize ||
        !has_valid_value(extent, node.level, kind, superblock)) {
      return make_error(kErrorCorrupt, "invalid extent: key {}, length {}, value {}", extent.key,
                        extent.length, extent.value);
    }
    previous_end = extent.get_end();
    node.extents.push_back(extent);
  }
  return node;
}

Result<ExtentNode> decode_child_node(const Metadata& block, const Extent& reference,
                                     uint16_t parent_level, TreeKind kind,
                                     const Superblock& superblock) {
  TRY(check_type(block, MetadataType::kExtentNode));
  ExtentNode node = TRY(decode_extent_node(block.payload, kind, superblock));
  if (node.level + 1 != parent_level || node.extents.empty() ||
      node.extents.front().key != reference.key) {
    return make_error(kErrorCorrupt, "extent node at block {} does not match its parent",
                      reference.value);
  }
  return node;
}

}  // namespace rollfs
