// The cached copy-on-write B+ tree of one file or directory.
#pragma once

#include <limits>
#include <memory>

#include "format/extent_node.h"
#include "fs/inode/extent_node_cache.h"
#include "fs/space/block_pool.h"

namespace rollfs {

using Extents = boost::container::small_vector<Extent, 4>;

// Nodes are loaded on demand, so that the other methods never suspend. Those of a directory stay
// loaded. Those of a file do so under an EX guard of its inode, and otherwise until the caller next
// suspends or loads. A changed node frees its block at once and gets a new one at the next commit.
// Ranges are [begin, end).
class ExtentTree {
 public:
  static constexpr uint64_t kEndKey = std::numeric_limits<uint64_t>::max();
  // Each block can become an extent, of which a leaf has at least 84 after a split.
  static constexpr uint64_t kMinBlocksPerNode = 64;

  // On a full volume, the written blocks of each aligned chunk of a preallocated range are a
  // prefix.
  static constexpr uint64_t kChunkBlockCount = kMiB / kBlockSize;

  // Returns an upper bound of the nodes that writing `block_count` scattered blocks adds to a file
  // with `mapped_count` blocks. Each can become an extent, and split a leaf and its parent.
  static uint64_t count_max_added_nodes(uint64_t block_count, uint64_t mapped_count) {
    return block_count == 0 ? 0
                            : 1 + (block_count / kMinBlocksPerNode) +
                                  std::min(2 * block_count, mapped_count / kMinBlocksPerNode);
  }

  // Nodes are born and freed in `owner_epoch`, that of the record with the root.
  ExtentTree(Volume& volume, BlockPool& blocks, TreeKind kind, RecordNumber inode,
             const Epoch& owner_epoch, ExtentNode root);

  // For a file, or a directory of a snapshot.
  void enable_eviction(ExtentNodeCache& cache) { cache_ = &cache; }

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
  // Counts each node that replace() has added.
  [[nodiscard]] uint64_t get_added_node_count() const { return added_node_count_; }
  // True if the loaded leaf of `key` can take `count` more extents without a further node.
  [[nodiscard]] bool has_leaf_capacity(uint64_t key, size_t count) const;
  // Replaces the mappings of the range with `inserted`, which lie within it, and returns the old
  // ones. Requires a reservation from SpaceManager::reserve(), and a preceding modify_fields() of
  // the owner.
  Extents replace(uint64_t begin, uint64_t end, const Extents& inserted);

  // True if the loaded leaves of the range need no further node when their unwritten blocks are
  // written with checksums, each chunk from its start.
  [[nodiscard]] bool has_checksum_capacity(uint64_t begin, uint64_t end) const;
  // Splits the leaves of a range that replace() has just made unwritten, until they have that
  // capacity. Adds two nodes, and one for every three chunks. Has the requirements of replace().
  void reserve_checksum_capacity(uint64_t begin, uint64_t end);

  // Joins the loaded nodes of a file's range with their loaded neighbors, where both fit into one.
  // Has the requirements of replace().
  void merge_nodes(uint64_t begin, uint64_t end);

  // Removes the node at which load_last_leaf() has failed. Its blocks, and those below it, leak.
  // Has the requirements of replace().
  void drop_last_missing_node();

  // Stages the changed nodes, and returns the root for the record of the owner.
  const ExtentNode& serialize();

 private:
  struct Node : ExtentNodeCache::Entry {
    Node(ExtentTree& owner, ExtentNode node_content);

    bool try_evict() override { return tree.try_evict_node(*this); }

    ExtentTree& tree;
    ExtentNode content;
    std::vector<std::unique_ptr<Node>> children;  // Parallel to the extents; null if not loaded.
    BlockNumber block = 0;                        // 0 for the root and for a changed node.
    Epoch birth_epoch = 0;                        // Of `block`.
    uint64_t sequence = 0;                        // Of the transaction that writes `block`.
    Reservation reservation;                      // One block for a changed node.
  };

  struct MissingChild {
    Extent reference;
    uint16_t parent_level = 0;
  };

  void find_missing(const Node& node, uint64_t begin, uint64_t end,
                    std::vector<MissingChild>& missing);
  // Loads the leaf of `key`. If that takes a read, also tries up to `sibling_count` leaves after
  // it, or before it if the count is negative.
  Task<Result<>> load_with_siblings(uint64_t key, ptrdiff_t sibling_count);
  Task<Result<>> load_missing(uint64_t begin, uint64_t end);
  Task<Result<>> load_child(MissingChild child);
  static void find_in(const Node& node, uint64_t begin, uint64_t end, Extents& found);

  // Returns the node of `key` at `level`, or null if there is none or it is not loaded.
  Node* find_node(uint64_t key, uint16_t level);
  void add_to_cache(Node& node);
  bool try_evict_node(const Node& node);

  void mark_changed(Node& node);
  void drop_last_missing_in(Node& node);
  void replace_in(Node& node, uint64_t begin, uint64_t end, const Extents& inserted,
                  Extents& removed, bool is_append);
  void replace_in_leaf(ExtentNode& leaf, uint64_t begin, uint64_t end, const Extents& inserted,
                       Extents& removed) const;
  [[nodiscard]] Extent clip(const Extent& extent, uint64_t begin, uint64_t end) const;
  void merge_in(Node& node, uint64_t begin, uint64_t end);
  void try_merge_with_next(Node& parent, size_t index);
  [[nodiscard]] Extent make_reference(const Node& changed_child) const;
  void normalize_child(Node& parent, size_t index, bool is_append = false);
  // Capacities are limits of get_encoded_size().
  [[nodiscard]] size_t get_capacity(const Node& node) const;
  [[nodiscard]] bool fits_in_node(const ExtentNode& node, size_t capacity) const;
  [[nodiscard]] bool fits_in_root(const ExtentNode& node) const;
  // Requires normalize_child() for both nodes afterward.
  void insert_sibling(Node& parent, size_t index, std::unique_ptr<Node> sibling);
  void add_root_level();
  void normalize_root();
  void split_leaf_in(Node& parent, uint64_t key);
  [[nodiscard]] const Node& get_leaf(uint64_t key) const;
  // The limit of get_written_size().
  [[nodiscard]] size_t get_checksum_capacity(const Node& leaf) const;
  void serialize_children(Node& node);

  Volume& volume_;
  BlockPool& blocks_;
  TreeKind kind_;
  ExtentNodeCache* cache_ = nullptr;
  RecordNumber inode_;
  const Epoch& owner_epoch_;
  // False once a change has met a leaf that a release before 1.2.1 filled without a spare entry.
  // Truncations and overwrites have no block to split such a leaf.
  bool keeps_spare_entries_ = true;
  uint64_t added_node_count_ = 0;
  Node root_;
};

}  // namespace rollfs
