#include "format/extent_node.h"

#include "base/copy_bytes.h"

namespace rollfs {
namespace {

constexpr uint16_t kMaxLevel = 8;
// Of the length in a leaf of a file. A group has at most 2^28 blocks.
constexpr uint32_t kUnwrittenBit = uint32_t{1} << 31;
// Of the length in any node but the leaf of a directory: one checksum for each block follows.
constexpr uint32_t kChecksumsBit = uint32_t{1} << 30;
// Aligned transfers of up to 1 MiB then use one leaf.
constexpr uint64_t kSplitAlignment = kMiB / kBlockSize;

struct DiskNodeHeader {
  Le16 level;
  Le16 extent_count;
};

struct DiskExtent {
  Le64 key;
  Le32 length;
  Le64 value;
};
static_assert(sizeof(DiskNodeHeader) == kEncodedNodeHeaderSize &&
              sizeof(DiskExtent) == kEncodedExtentSize);

bool has_valid_value(const Extent& extent, uint16_t level, TreeKind kind,
                     const Superblock& superblock) {
  if (level == 0 && kind == TreeKind::kDirectory) {
    return extent.length > 0 && extent.birth_epoch == 0 && superblock.is_valid_record(extent.value);
  }
  return (level == 0 || extent.length == 1) &&
         superblock.is_valid_block_range(extent.value, extent.length);
}

uint32_t get_valid_flags(uint16_t level, TreeKind kind) {
  if (level > 0) {
    return kChecksumsBit;
  }
  return kind == TreeKind::kFile ? kChecksumsBit | kUnwrittenBit : 0;
}

Extent read_extent(ByteReader& reader, uint32_t valid_flags) {
  const auto encoded = reader.read<DiskExtent>();
  const uint32_t flags = encoded.length & valid_flags;
  Extent extent{encoded.key, encoded.length & ~flags, get_address_number(encoded.value),
                (flags & kUnwrittenBit) != 0};
  extent.birth_epoch = get_address_epoch(encoded.value);
  if ((flags & kChecksumsBit) != 0) {
    ByteReader checksums(reader.read_bytes(size_t{extent.length} * sizeof(Le32)));
    extent.checksums.resize(checksums.get_remaining().size() / sizeof(Le32));
    std::ranges::generate(extent.checksums, [&] { return checksums.read<Le32>().value(); });
  }
  return extent;
}

}  // namespace

Extent Extent::clip_to(uint64_t begin, uint64_t end) const {
  const uint64_t first = std::max(key, begin);
  Extent part{first, static_cast<uint32_t>(std::min(get_end(), end) - first), value + (first - key),
              is_unwritten};
  part.birth_epoch = birth_epoch;
  if (!checksums.empty()) {
    const auto kept = std::span(checksums).subspan(first - key, part.length);
    part.checksums.assign(kept.begin(), kept.end());
  }
  return part;
}

Result<> verify_extent(const Superblock& superblock, const Extent& extent, ByteSpan content) {
  for (size_t index = 0; index < extent.checksums.size(); ++index) {
    if (const Result<> result = verify_block(content.subspan(index * kBlockSize, kBlockSize),
                                             extent.get_pointer(index), superblock);
        !result) {
      return add_context(result.error(),
                         fmt::format("data at offset {}", (extent.key + index) * kBlockSize));
    }
  }
  return {};
}

size_t get_extent_capacity(size_t size) {
  return (size - sizeof(DiskNodeHeader)) / sizeof(DiskExtent);
}

size_t get_encoded_size(std::span<const Extent> extents) {
  size_t size = extents.size() * sizeof(DiskExtent);
  for (const Extent& extent : extents) {
    size += extent.checksums.size() * sizeof(Le32);
  }
  return size;
}

size_t get_max_node_size() { return kBlockSize - kEnvelopeSize - sizeof(DiskNodeHeader); }

std::vector<Extent> split_extents(std::vector<Extent>& extents, size_t max_size) {
  auto first = extents.begin();
  for (; first != extents.end() && get_encoded_size({&*first, 1}) <= max_size; ++first) {
    max_size -= get_encoded_size({&*first, 1});
  }
  std::vector<Extent> rest(std::make_move_iterator(first), std::make_move_iterator(extents.end()));
  extents.erase(first, extents.end());
  if (!rest.empty() && max_size >= sizeof(DiskExtent) + sizeof(Le32)) {
    Extent& divided = rest.front();
    uint64_t key = divided.key + ((max_size - sizeof(DiskExtent)) / sizeof(Le32));
    if (const uint64_t aligned_key = key - (key % kSplitAlignment); aligned_key > divided.key) {
      key = aligned_key;
    }
    extents.push_back(divided.clip_to(0, key));
    divided = divided.clip_to(key, UINT64_MAX);
  }
  return rest;
}

void append_extent_node(Bytes& output, const ExtentNode& node) {
  const size_t offset = output.size();
  const size_t size = sizeof(DiskNodeHeader) + get_encoded_size(node.extents);
  // The output stays cached with its inode, so its capacity must not double.
  output.reserve(offset + size);
  output.resize(offset + size);
  auto write_packed = [position = &output[offset]](const Packed auto& value) mutable {
    position = copy_bytes(as_bytes(value), position);
  };
  write_packed(DiskNodeHeader{node.level, static_cast<uint16_t>(node.extents.size())});
  for (const Extent& extent : node.extents) {
    const uint32_t flags =
        (extent.is_unwritten ? kUnwrittenBit : 0) | (extent.checksums.empty() ? 0 : kChecksumsBit);
    write_packed(DiskExtent{extent.key, extent.length | flags,
                            pack_address(extent.value, extent.birth_epoch)});
    for (const Checksum checksum : extent.checksums) {
      write_packed(Le32(checksum));
    }
  }
}

Result<ExtentNode> decode_extent_node(ByteSpan bytes, TreeKind kind, const Superblock& superblock) {
  ByteReader reader(bytes);
  const auto header = reader.read<DiskNodeHeader>();
  ExtentNode node{.level = header.level};
  node.extents.reserve(std::min<size_t>(header.extent_count, bytes.size() / sizeof(DiskExtent)));
  while (node.extents.size() < header.extent_count && !reader.has_failed()) {
    node.extents.push_back(read_extent(reader, get_valid_flags(node.level, kind)));
  }
  if (!reader.is_complete() || node.level > kMaxLevel || (node.level > 0 && node.extents.empty())) {
    return make_error(kErrorCorrupt, "malformed extent node: level {}, {} extents in {} bytes",
                      header.level.value(), header.extent_count.value(), bytes.size());
  }
  uint64_t previous_end = 0;
  for (const Extent& extent : node.extents) {
    if (extent.key < previous_end || extent.key > kMaxFileSize / kBlockSize ||
        (extent.is_unwritten && !extent.checksums.empty()) ||
        !has_valid_value(extent, node.level, kind, superblock)) {
      return make_error(kErrorCorrupt, "invalid extent: key {}, length {}, value {}", extent.key,
                        extent.length, extent.value);
    }
    previous_end = extent.get_end();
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
