// The cached copy-on-write B+ tree of one file or directory.
#pragma once

#include <limits>
#include <memory>

#include "format/extent_node.h"
#include "fs/space/block_pool.h"

namespace rollfs {

using Extents = boost::container::small_vector<Extent, 4>;

// Nodes are loaded on demand and stay loaded, so that the other methods never suspend. A changed
// node frees its block at once and gets a new one at the next commit. Ranges are [begin, end).
class ExtentTree {
 public:
  static constexpr uint64_t kEndKey = std::numeric_limits<uint64_t>::max();
  // Each block can become an extent, of which a leaf has about 100 after a split.
  static constexpr uint64_t kMinBlocksPerNode = 64;

  ExtentTree(Volume& volume, BlockPool& blocks, TreeKind kind, ExtentNode root);

  // Loads the nodes that find() and replace() need for the range.
  Task<Result<>> load(uint64_t begin, uint64_t end);
  // Loads and returns the extent that contains `key`, if there is one.
  Task<Result<std::optional<Extent>>> load_extent(uint64_t key);
  // Loads the last leaf and returns its first key; 0 if that is the only leaf.
  Task<Result<uint64_t>> load_last_leaf();
  // Loads the first leaf with an extent that ends after `key`, and returns its extents from that
  // one on; none if there is no such leaf. The tree must not change meanwhile.
  Task<Result<Extents>> load_next_extents(uint64_t key);

  // Returns the whole extents that overlap the range.
  [[nodiscard]] Extents find(uint64_t begin, uint64_t end) const;
  // 0 if the root is the only leaf.
  [[nodiscard]] uint16_t get_root_level() const { return root_.content.level; }
  // True if the loaded leaf of `key` can take `count` more extents without a further node.
  [[nodiscard]] bool has_leaf_capacity(uint64_t key, size_t count) const;
  // Replaces the mappings of the range with `inserted`, which lie within it, and returns the old
  // ones. Requires a reservation from SpaceManager::reserve(), and the owner to become dirty.
  Extents replace(uint64_t begin, uint64_t end, const Extents& inserted);

  // Joins the loaded nodes of a file's range with their loaded neighbors, where both fit into one.
  // Has the requirements of replace().
  void merge_nodes(uint64_t begin, uint64_t end);

  // Stages the changed nodes, and returns the root for the record of the owner.
  const ExtentNode& serialize();

 private:
  struct Node {
    explicit Node(ExtentNode node_content);

    ExtentNode content;
    std::vector<std::unique_ptr<Node>> children;  // Parallel to the extents; null if not loaded.
    BlockNumber block = 0;                        // 0 for the root and for a changed node.
    Reservation reservation;                      // One block for a changed node.
  };

  struct MissingChild {
    Extent reference;
    uint16_t parent_level = 0;
  };

  static void find_missing(const Node& node, uint64_t begin, uint64_t end,
                           std::vector<MissingChild>& missing);
  Task<Result<>> load_missing(uint64_t begin, uint64_t end);
  Task<Result<>> load_child(MissingChild child);
  static void find_in(const Node& node, uint64_t begin, uint64_t end, Extents& found);

  void mark_changed(Node& node);
  void replace_in(Node& node, uint64_t begin, uint64_t end, const Extents& inserted,
                  Extents& removed);
  void replace_in_leaf(ExtentNode& leaf, uint64_t begin, uint64_t end, const Extents& inserted,
                       Extents& removed) const;
  [[nodiscard]] Extent clip(const Extent& extent, uint64_t begin, uint64_t end) const;
  void merge_in(Node& node, uint64_t begin, uint64_t end);
  void try_merge_with_next(Node& parent, size_t index);
  void normalize_child(Node& parent, size_t index);
  [[nodiscard]] size_t get_root_capacity() const;
  [[nodiscard]] size_t get_capacity(const Node& node) const;
  [[nodiscard]] bool fits_in_node(const ExtentNode& node, size_t capacity) const;
  void normalize_root();
  void serialize_children(Node& node);

  Volume& volume_;
  BlockPool& blocks_;
  TreeKind kind_;
  // False once a change has met a leaf that a release before 1.2.1 filled without a spare entry.
  // Truncations and overwrites have no block to split such a leaf.
  bool keeps_spare_entries_ = true;
  Node root_;
};

}  // namespace rollfs
