#include "fsck/changed_ranges.h"

#include "fsck/extent_walk.h"

namespace rollfs {
namespace {

// From each file block on: its disk block minus its number, or nothing in a hole.
using BlockMap = std::map<uint64_t, std::optional<uint64_t>>;

uint64_t count_blocks(const InodeFields& fields) {
  return (fields.size + kBlockSize - 1) / kBlockSize;
}

std::optional<uint64_t> get_mapping(const BlockMap& blocks, uint64_t key) {
  return std::prev(blocks.upper_bound(key))->second;
}

void assign_mapping(BlockMap& blocks, uint64_t begin, uint64_t end,
                    std::optional<uint64_t> mapping) {
  if (begin < end) {
    blocks.emplace(end, get_mapping(blocks, end));
    blocks.erase(blocks.lower_bound(begin), blocks.find(end));
    blocks[begin] = mapping;
  }
}

Task<Result<BlockMap>> read_block_map(const CheckContext& context, const InodeRecord& inode) {
  const TreeContents tree =
      CO_TRY(co_await read_tree_contents(context, inode.root, TreeKind::kFile));
  if (tree.damage) {
    co_return Failure(*tree.damage);
  }
  BlockMap blocks{{0, std::nullopt}};
  for (const Extent& extent : tree.extents) {
    if (!extent.is_unwritten) {
      assign_mapping(blocks, extent.key, std::min(extent.get_end(), count_blocks(inode.fields)),
                     extent.value - extent.key);
    }
  }
  assign_mapping(blocks, inode.fields.hole_begin, inode.fields.hole_end, std::nullopt);
  co_return blocks;
}

}  // namespace

Task<Result<ChangedRanges>> find_changed_ranges(const CheckContext& context, InodeRecord base,
                                                InodeRecord target) {
  const BlockMap base_blocks = CO_TRY(co_await read_block_map(context, base));
  const BlockMap target_blocks = CO_TRY(co_await read_block_map(context, target));
  ChangedRanges changes;
  for (uint64_t begin = 0, end = 0; begin < count_blocks(target.fields); begin = end) {
    end = count_blocks(target.fields);
    for (const BlockMap* blocks : {&base_blocks, &target_blocks}) {
      if (const auto next = blocks->upper_bound(begin); next != blocks->end()) {
        end = std::min(end, next->first);
      }
    }
    const std::optional<uint64_t> mapping = get_mapping(target_blocks, begin);
    if (mapping == get_mapping(base_blocks, begin)) {
      changes.has_shared_data |= mapping.has_value();
    } else if (!changes.ranges.empty() && changes.ranges.back().second == begin * kBlockSize) {
      changes.ranges.back().second = end * kBlockSize;
    } else {
      changes.ranges.emplace_back(begin * kBlockSize, end * kBlockSize);
    }
  }
  co_return changes;
}

}  // namespace rollfs
