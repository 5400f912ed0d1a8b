#include "fsck/extent_walk.h"

#include "disk/medium_error.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentNodeCount = 32;

Task<Result<>> read_child(const CheckContext& context, Extent reference, uint16_t parent_level,
                          TreeKind kind, Result<ExtentNode>& child) {
  const Result<Metadata> block = co_await context.reader.read_block(reference.get_pointer());
  if (!block && block.error().code != kErrorCorrupt) {
    co_return Failure(block.error());
  }
  child = block ? decode_child_node(*block, reference, parent_level, kind, context.superblock)
                : Failure(block.error());
  co_return {};
}

void append_child(TreeContents& tree, uint64_t key, Result<ExtentNode> child) {
  if (child && !tree.extents.empty() &&
      tree.extents.back().get_end() > child->extents.front().key) {
    child = make_error(kErrorCorrupt, "two extent nodes of level {} overlap at key {}",
                       child->level, child->extents.front().key);
  }
  if (child) {
    tree.extents.insert(tree.extents.end(), child->extents.begin(), child->extents.end());
    return;
  }
  tree.first_lost_key = std::min(tree.first_lost_key, key);
  if (!tree.damage) {
    tree.damage = child.error();
  }
}

}  // namespace

// Descends one whole level at a time. The keys of a level ascend and each node must start with the
// key of its reference, so even a damaged tree reaches no node twice.
Task<Result<TreeContents>> read_tree_contents(const CheckContext& context, ExtentNode root,
                                              TreeKind kind) {
  TreeContents tree{.extents = std::move(root.extents)};
  for (uint16_t level = root.level; level > 0; --level) {
    const std::vector<Extent> references = std::exchange(tree.extents, {});
    std::vector<Result<ExtentNode>> children(references.size());
    std::vector<Task<Result<>>> reads;
    reads.reserve(references.size());
    for (size_t index = 0; index < references.size(); ++index) {
      tree.node_blocks.push_back(references[index].value);
      reads.push_back(read_child(context, references[index], level, kind, children[index]));
    }
    CO_TRY(co_await run_all(context.loop, std::move(reads), kMaxConcurrentNodeCount));
    for (size_t index = 0; index < references.size(); ++index) {
      append_child(tree, references[index].key, std::move(children[index]));
    }
  }
  co_return tree;
}

Task<Result<std::vector<Extent>>> read_leaf_extents(CheckContext& context, ExtentNode root,
                                                    TreeKind kind, Owner owner) {
  TreeContents tree = CO_TRY(co_await read_tree_contents(context, std::move(root), kind));
  context.claim_blocks(tree.node_blocks, owner);
  if (tree.damage) {
    co_return Failure(std::move(*tree.damage));
  }
  co_return std::move(tree.extents);
}

Task<Result<>> verify_file_data(const CheckContext& context, std::vector<Extent> extents) {
  constexpr uint64_t kReadBlockCount = kMiB / kBlockSize;
  for (const Extent& extent : extents) {
    for (uint64_t index = 0; index < extent.checksums.size(); index += kReadBlockCount) {
      const Extent part = extent.clip_to(extent.key + index, extent.key + index + kReadBlockCount);
      Buffer data = CO_TRY(classify_medium_error(
          co_await context.disk.read(part.value * kBlockSize, part.length * kBlockSize)));
      data = context.reader.restore_blocks(part.value, std::move(data));
      CO_TRY(verify_extent(context.superblock, part, data.get_span()));
    }
  }
  co_return {};
}

}  // namespace rollfs
