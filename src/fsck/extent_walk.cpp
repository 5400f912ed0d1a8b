#include "fsck/extent_walk.h"

#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kMaxConcurrentNodeCount = 32;

Task<Result<>> read_child(CheckContext& context, Extent reference, uint16_t parent_level,
                          TreeKind kind, ExtentNode& child) {
  const Metadata block = CO_TRY(co_await context.reader.read_block(reference.value));
  child = CO_TRY(decode_child_node(block, reference, parent_level, kind, context.superblock));
  co_return {};
}

}  // namespace

// Descends one whole level at a time. The keys of a level ascend and each node must start with the
// key of its reference, so even a damaged tree reaches no node twice.
Task<Result<std::vector<Extent>>> read_leaf_extents(CheckContext& context, ExtentNode root,
                                                    TreeKind kind, Owner owner) {
  std::vector<Extent> extents = std::move(root.extents);
  for (uint16_t level = root.level; level > 0; --level) {
    std::vector<ExtentNode> children(extents.size());
    std::vector<Task<Result<>>> reads;
    reads.reserve(extents.size());
    for (size_t index = 0; index < extents.size(); ++index) {
      context.claim_units(UnitKind::kBlock, extents[index].value, 1, owner);
      reads.push_back(read_child(context, extents[index], level, kind, children[index]));
    }
    CO_TRY(co_await run_all(context.loop, std::move(reads), kMaxConcurrentNodeCount));
    extents.clear();
    for (const ExtentNode& child : children) {
      if (!extents.empty() && extents.back().get_end() > child.extents.front().key) {
        co_return make_error(kErrorCorrupt, "two extent nodes of level {} overlap at key {}",
                             child.level, child.extents.front().key);
      }
      extents.insert(extents.end(), child.extents.begin(), child.extents.end());
    }
  }
  co_return extents;
}

}  // namespace rollfs
