#include "fs/inode/extent_tree.h"

#include <algorithm>

#include "base/probe.h"
#include "format/directory.h"
#include "format/extent_root.h"
#include "fs/inode/block_reader.h"
#include "fs/snapshot/snapshot_id.h"
#include "runtime/combinators.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

// A scan or a removal reads this many further leaves together with the one that it needs.
constexpr ptrdiff_t kPrefetchedLeafCount = 31;
// In keys. Narrower leaves are fragmented, and their reads pace the removal of their many extents.
constexpr uint64_t kMinPrefetchedLeafWidth = kMiB / kBlockSize;
constexpr size_t kMaxConcurrentLoadCount = 64;

struct KeyRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Returns the index of the last extent whose key is at most `key`, or 0.
size_t find_index(const ExtentNode& node, uint64_t key) {
  const auto next = std::ranges::upper_bound(node.extents, key, {}, &Extent::key);
  return std::max<size_t>(next - node.extents.begin(), 1) - 1;
}

// The same, for a node whose extents probably divide `keys` evenly, as those of a directory do. A
// correct guess touches one or two cache lines, and a binary search up to eight.
size_t interpolate_index(const ExtentNode& node, uint64_t key, KeyRange keys) {
  const std::vector<Extent>& extents = node.extents;
  const size_t guess =
      (key - keys.begin) * extents.size() / std::max<uint64_t>(keys.end - keys.begin, 1);
  const bool is_correct = guess < extents.size() && extents[guess].key <= key &&
                          (guess + 1 == extents.size() || key < extents[guess + 1].key);
  return is_correct ? guess : find_index(node, key);
}

// For the leaves of a file. Birth epochs without a snapshot between them are equivalent.
bool is_continued_by(const Extent& extent, const Extent& next, const SnapshotSet& snapshots) {
  const auto [first_birth, last_birth] = std::minmax(extent.birth_epoch, next.birth_epoch);
  return extent.is_adjacent_to(next) && extent.is_unwritten == next.is_unwritten &&
         extent.checksums.empty() == next.checksums.empty() &&
         !snapshots.is_needed({first_birth, last_birth});
}

void join_extents(Extent& extent, const Extent& next) {
  extent.length += next.length;
  extent.birth_epoch = std::min(extent.birth_epoch, next.birth_epoch);
  extent.checksums.insert(extent.checksums.end(), next.checksums.begin(), next.checksums.end());
}

// The first append to an unwritten extent splits it. A leaf keeps one entry free for that, unless
// such a split has used it, so that appends to preallocated blocks need no further node.
bool fits_with_spare_entry(const ExtentNode& node, size_t capacity) {
  const std::vector<Extent>& extents = node.extents;
  if (const size_t size = get_encoded_size(extents);
      size > capacity || size + kEncodedExtentSize <= capacity) {
    return size <= capacity;
  }
  const auto can_split = [](const Extent& extent) {
    return extent.is_unwritten && extent.length > 1;
  };
  const auto is_split = [](const Extent& extent, const Extent& next) {
    return !extent.is_unwritten && extent.checksums.empty() && next.is_unwritten &&
           extent.is_adjacent_to(next);
  };
  return std::ranges::none_of(extents, can_split) ||
         std::ranges::adjacent_find(extents, is_split) != extents.end();
}

// Returns the encoded size of the blocks before `end_key` once all are written with checksums. Each
// unwritten chunk takes up to two extents on the way.
size_t get_written_size(const std::vector<Extent>& extents,
                        uint64_t end_key = ExtentTree::kEndKey) {
  constexpr uint64_t kChunkLength = ExtentTree::kChunkBlockCount;
  size_t size = 0;
  for (size_t index = 0; index < extents.size() && extents[index].key < end_key; ++index) {
    const Extent& extent = extents[index];
    if (!extent.is_unwritten) {
      size += get_encoded_size({&extent, 1});
      continue;
    }
    const uint64_t end = std::min(extent.get_end(), end_key);
    const uint64_t chunk_count =
        divide_rounding_up(end, kChunkLength) - (extent.key / kChunkLength);
    const bool has_written_prefix = extent.key % kChunkLength != 0 && index > 0 &&
                                    !extents[index - 1].checksums.empty() &&
                                    extents[index - 1].is_adjacent_to(extent);
    size += ((end - extent.key) * sizeof(Checksum)) +
            (((2 * chunk_count) - (has_written_prefix ? 1 : 0)) * kEncodedExtentSize);
  }
  return size;
}

// What a leaf keeps free besides: its spare entry, and the two extents of an overwrite in progress.
constexpr size_t kChecksumMargin = 3 * kEncodedExtentSize;

// Data without checksums shows that a leaf has already given up that space, to spare the reserve.
bool awaits_checksums(const ExtentNode& node) {
  return std::ranges::any_of(node.extents, &Extent::is_unwritten) &&
         std::ranges::none_of(node.extents, [](const Extent& extent) {
           return !extent.is_unwritten && extent.checksums.empty();
         });
}

template <typename T>
std::vector<T> take_tail(std::vector<T>& elements, size_t first_index) {
  const auto first = elements.begin() + static_cast<ptrdiff_t>(first_index);
  std::vector<T> tail(std::make_move_iterator(first), std::make_move_iterator(elements.end()));
  elements.erase(first, elements.end());
  return tail;
}

}  // namespace

ExtentTree::Node::Node(ExtentTree& owner, ExtentNode node_content)
    : tree(owner),
      content(std::move(node_content)),
      children(content.level > 0 ? content.extents.size() : 0) {}

ExtentTree::ExtentTree(Volume& volume, BlockPool& blocks, TreeKind kind, RecordNumber inode,
                       const Epoch& owner_epoch, ExtentNode root)
    : volume_(volume),
      blocks_(blocks),
      kind_(kind),
      inode_(inode),
      owner_epoch_(owner_epoch),
      root_(*this, std::move(root)) {}

Task<Result<>> ExtentTree::load(uint64_t begin, uint64_t end) {
  std::vector<MissingChild> missing;
  find_missing(root_, begin, end, missing);
  return missing.empty() ? Result<>() : load_missing(begin, end);
}

Task<Result<std::optional<Extent>>> ExtentTree::load_extent(uint64_t key) {
  const Node* node = &root_;
  KeyRange keys{0, kHashKeyCount};
  while (node != nullptr && node->content.level > 0) {
    const std::vector<Extent>& references = node->content.extents;
    const size_t index = interpolate_index(node->content, key, keys);
    keys = {references[index].key,
            index + 1 < references.size() ? references[index + 1].key : keys.end};
    node = node->children[index].get();
  }
  if (node == nullptr) {
    return and_then(load_missing(key, key + 1), [this, key] { return load_extent(key); });
  }
  const std::vector<Extent>& extents = node->content.extents;
  const size_t index = interpolate_index(node->content, key, keys);
  const bool is_mapped =
      index < extents.size() && extents[index].key <= key && key < extents[index].get_end();
  return is_mapped ? std::optional(extents[index]) : std::nullopt;
}

Task<Result<>> ExtentTree::load_missing(uint64_t begin, uint64_t end) {
  if (cache_ != nullptr) {
    cache_->evict_excess();
  }
  while (true) {
    std::vector<MissingChild> missing;
    find_missing(root_, begin, end, missing);
    if (missing.empty()) {
      co_return {};
    }
    std::vector<Task<Result<>>> loads;
    loads.reserve(missing.size());
    for (const MissingChild& child : missing) {
      loads.push_back(load_child(child));
    }
    CO_TRY(co_await run_all(volume_.get_loop(), std::move(loads), kMaxConcurrentLoadCount));
  }
}

Task<Result<>> ExtentTree::load_with_siblings(uint64_t key, ptrdiff_t sibling_count) {
  if (const Node* parent = find_node(key, 1); parent != nullptr && find_node(key, 0) == nullptr) {
    const std::vector<Extent>& references = parent->content.extents;
    const auto index = static_cast<ptrdiff_t>(find_index(parent->content, key));
    const auto sibling =
        std::clamp<ptrdiff_t>(index + sibling_count, 0, std::ssize(references) - 1);
    const auto [first, last] = std::minmax(index, sibling);
    const KeyRange keys{references[first].key, references[last].key + 1};
    if (keys.end - keys.begin > (last - first) * kMinPrefetchedLeafWidth) {
      // The damage of a sibling fails only the call that needs it.
      std::ignore = co_await load(keys.begin, keys.end);
    }
  }
  co_return co_await load(key, key + 1);
}

Task<Result<uint64_t>> ExtentTree::load_last_leaf() {
  CO_TRY(co_await load_with_siblings(kEndKey - 1, -kPrefetchedLeafCount));
  const Node* node = &root_;
  bool is_only_leaf = true;
  for (; node->content.level > 0; node = node->children.back().get()) {
    is_only_leaf = is_only_leaf && node->children.size() == 1;
  }
  co_return is_only_leaf ? 0 : node->content.extents.front().key;
}

Task<Result<Extents>> ExtentTree::load_next_extents(uint64_t key) {
  while (true) {
    CO_TRY(co_await load_with_siblings(key, kPrefetchedLeafCount));
    uint64_t next_leaf_key = kEndKey;
    for (const Node* node = &root_; node->content.level > 0;) {
      const size_t index = find_index(node->content, key);
      if (index + 1 < node->children.size()) {
        next_leaf_key = node->content.extents[index + 1].key;
      }
      node = node->children[index].get();
    }
    Extents extents = find(key, next_leaf_key);
    if (!extents.empty() || next_leaf_key == kEndKey) {
      co_return extents;
    }
    key = next_leaf_key;
  }
}

void ExtentTree::find_missing(const Node& node, uint64_t begin, uint64_t end,
                              std::vector<MissingChild>& missing) {
  if (node.content.level == 0) {
    return;
  }
  const size_t last = find_index(node.content, end - 1);
  for (size_t index = find_index(node.content, begin); index <= last; ++index) {
    if (node.children[index]) {
      if (node.children[index]->is_linked()) {
        cache_->record_use(*node.children[index]);
      }
      find_missing(*node.children[index], begin, end, missing);
    } else {
      missing.push_back({node.content.extents[index], node.content.level});
    }
  }
}

Task<Result<>> ExtentTree::load_child(MissingChild child) {
  Result<Metadata> block = co_await read_metadata_block(volume_, child.reference.get_pointer());
  // The tree can change during the read, so find the parent again.
  Node* const parent = find_node(child.reference.key, child.parent_level);
  if (parent == nullptr) {
    co_return {};
  }
  const size_t index = find_index(parent->content, child.reference.key);
  if (parent->children[index] || parent->content.extents[index] != child.reference) {
    co_return {};
  }
  Result<ExtentNode> content = block
                                   ? decode_child_node(*block, child.reference, child.parent_level,
                                                       kind_, volume_.superblock)
                                   : Failure(block.error());
  if (!content) {
    const Failure failure =
        add_context(content.error(), fmt::format("extent node {}", child.reference.value));
    volume_.report_damage({inode_, failure.value(), child.reference.key});
    co_return failure;
  }
  parent->children[index] = std::make_unique<Node>(*this, std::move(*content));
  parent->children[index]->block = child.reference.value;
  parent->children[index]->birth_epoch = child.reference.birth_epoch;
  add_to_cache(*parent->children[index]);
  co_return {};
}

ExtentTree::Node* ExtentTree::find_node(uint64_t key, uint16_t level) {
  Node* node = &root_;
  while (node != nullptr && node->content.level > level) {
    node = node->children[find_index(node->content, key)].get();
  }
  return node != nullptr && node->content.level == level ? node : nullptr;
}

void ExtentTree::add_to_cache(Node& node) {
  constexpr uint64_t kAllocationOverhead = 16;
  if (cache_ != nullptr) {
    const std::vector<Extent>& extents = node.content.extents;
    cache_->update_entry(node, sizeof(Node) + get_encoded_size(extents) +
                                   (extents.capacity() * (sizeof(Extent) + kAllocationOverhead)));
  }
}

bool ExtentTree::try_evict_node(const Node& node) {
  const auto is_loaded = [](const std::unique_ptr<Node>& child) { return child != nullptr; };
  // The guard is refused during an EX guard and during a downconversion.
  if (node.block == 0 || node.sequence > volume_.log.get_durable_sequence() ||
      std::ranges::any_of(node.children, is_loaded) ||
      (!is_snapshot_number(inode_) &&
       !volume_.locks.acquire_if_cached(make_lock_name(LockType::kInode, inode_),
                                        LockMode::kProtectedRead))) {
    return false;
  }
  count_probe("fs.extent_node_evicted");
  const uint64_t key = node.content.extents.front().key;
  Node& parent = *find_node(key, node.content.level + 1);
  parent.children[find_index(parent.content, key)].reset();
  return true;
}

Extents ExtentTree::find(uint64_t begin, uint64_t end) const {
  Extents found;
  find_in(root_, begin, end, found);
  return found;
}

const ExtentTree::Node& ExtentTree::get_leaf(uint64_t key) const {
  const Node* node = &root_;
  while (node->content.level > 0) {
    node = node->children[find_index(node->content, key)].get();
    CHECK(node != nullptr);
  }
  return *node;
}

bool ExtentTree::has_leaf_capacity(uint64_t key, size_t count) const {
  const Node& leaf = get_leaf(key);
  return get_encoded_size(leaf.content.extents) + kEncodedExtentSize +
             (count * get_min_extent_size(volume_.superblock)) <=
         get_capacity(leaf);
}

size_t ExtentTree::get_checksum_capacity(const Node& leaf) const {
  return (&leaf == &root_ ? get_inode_root_size(volume_.superblock) - kEncodedNodeHeaderSize
                          : get_max_node_size()) -
         kChecksumMargin;
}

bool ExtentTree::has_checksum_capacity(uint64_t begin, uint64_t end) const {
  return std::ranges::all_of(find(begin, end), [&](const Extent& extent) {
    const Node& leaf = get_leaf(extent.key);
    return get_written_size(leaf.content.extents) <= get_checksum_capacity(leaf);
  });
}

void ExtentTree::reserve_checksum_capacity(uint64_t begin, uint64_t end) {
  // `key` is the start of the next chunk, or `end` for the extents behind the range.
  for (uint64_t key = begin;;) {
    const uint64_t next_key =
        key < end ? std::min(round_up(key + 1, kChunkBlockCount), end) : kEndKey;
    const Node& leaf = get_leaf(std::min(key, end - 1));
    if (get_written_size(leaf.content.extents, next_key) > get_checksum_capacity(leaf)) {
      if (&leaf == &root_) {
        add_root_level();
        continue;
      }
      if (leaf.content.extents.front().key < key && key < leaf.content.extents.back().get_end()) {
        split_leaf_in(root_, key);
        normalize_root();
      }
    }
    if (std::exchange(key, next_key) == end) {
      return;
    }
  }
}

// `key` lies within its leaf, and not within a written extent.
void ExtentTree::split_leaf_in(Node& parent, uint64_t key) {
  const size_t index = find_index(parent.content, key);
  Node& child = *parent.children[index];
  mark_changed(child);
  if (child.content.level > 0) {
    split_leaf_in(child, key);
  } else {
    ExtentNode tail = child.content;
    Extents removed;
    replace_in_leaf(tail, 0, key, {}, removed);
    replace_in_leaf(child.content, key, kEndKey, {}, removed);
    insert_sibling(parent, index, std::make_unique<Node>(*this, std::move(tail)));
    normalize_child(parent, index + 1);
  }
  normalize_child(parent, index);
}

void ExtentTree::insert_sibling(Node& parent, size_t index, std::unique_ptr<Node> sibling) {
  const auto offset = static_cast<ptrdiff_t>(index) + 1;
  mark_changed(*sibling);
  ++added_node_count_;
  parent.content.extents.emplace(parent.content.extents.begin() + offset);
  parent.children.insert(parent.children.begin() + offset, std::move(sibling));
}

size_t ExtentTree::get_capacity(const Node& node) const {
  return &node == &root_ ? get_max_root_size(node.content, kind_, volume_.superblock)
                         : get_max_node_size();
}

bool ExtentTree::fits_in_node(const ExtentNode& node, size_t capacity) const {
  return keeps_spare_entries_ ? fits_with_spare_entry(node, capacity)
                              : get_encoded_size(node.extents) <= capacity;
}

void ExtentTree::find_in(const Node& node, uint64_t begin, uint64_t end, Extents& found) {
  const std::vector<Extent>& extents = node.content.extents;
  for (size_t index = find_index(node.content, begin);
       index < extents.size() && extents[index].key < end; ++index) {
    if (node.content.level > 0) {
      CHECK(node.children[index] != nullptr);
      find_in(*node.children[index], begin, end, found);
    } else if (extents[index].get_end() > begin) {
      found.push_back(extents[index]);
    }
  }
}

void ExtentTree::mark_changed(Node& node) {
  if (node.block != 0) {
    blocks_.free({std::exchange(node.block, 0), 1}, {node.birth_epoch, owner_epoch_});
  }
  if (node.reservation.get_count() == 0) {
    node.reservation = blocks_.reserve(1);
  }
}

Extents ExtentTree::replace(uint64_t begin, uint64_t end, const Extents& inserted) {
  Extents removed;
  const Node* const last_leaf = find_node(kEndKey, 0);
  const bool is_append = !inserted.empty() && !inserted.front().checksums.empty() &&
                         last_leaf != nullptr && !last_leaf->content.extents.empty() &&
                         end > last_leaf->content.extents.back().get_end();
  replace_in(root_, begin, end, inserted, removed, is_append);
  normalize_root();
  return removed;
}

void ExtentTree::replace_in(Node& node, uint64_t begin, uint64_t end, const Extents& inserted,
                            Extents& removed, bool is_append) {
  if (node.content.level == 0) {
    keeps_spare_entries_ &= fits_with_spare_entry(node.content, get_capacity(node));
    replace_in_leaf(node.content, begin, end, inserted, removed);
    return;
  }
  // Descending, so that splitting or erasing a child does not move the ones still to visit.
  const size_t first = find_index(node.content, begin);
  for (size_t index = find_index(node.content, end - 1) + 1; index-- > first;) {
    CHECK(node.children[index] != nullptr);
    mark_changed(*node.children[index]);
    replace_in(*node.children[index], begin, end, index == first ? inserted : Extents(), removed,
               is_append);
    normalize_child(node, index, is_append);
  }
}

void ExtentTree::drop_last_missing_node() {
  drop_last_missing_in(root_);
  normalize_root();
}

void ExtentTree::drop_last_missing_in(Node& node) {
  CHECK(node.content.level > 0);
  if (!node.children.back()) {
    node.children.pop_back();
    node.content.extents.pop_back();
    return;
  }
  mark_changed(*node.children.back());
  drop_last_missing_in(*node.children.back());
  normalize_child(node, node.children.size() - 1);
}

Extent ExtentTree::clip(const Extent& extent, uint64_t begin, uint64_t end) const {
  Extent clipped = extent.clip_to(begin, end);
  if (kind_ == TreeKind::kDirectory) {
    clipped.value = extent.value;
  }
  return clipped;
}

void ExtentTree::replace_in_leaf(ExtentNode& leaf, uint64_t begin, uint64_t end,
                                 const Extents& inserted, Extents& removed) const {
  std::vector<Extent> old_extents = take_tail(leaf.extents, find_index(leaf, begin));
  const auto append = [&](Extent extent) {
    Extent* last = leaf.extents.empty() ? nullptr : &leaf.extents.back();
    if (kind_ == TreeKind::kFile && last != nullptr &&
        is_continued_by(*last, extent, volume_.snapshots)) {
      join_extents(*last, extent);
    } else {
      leaf.extents.push_back(std::move(extent));
    }
  };
  if (!old_extents.empty() && old_extents.front().key < begin) {
    append(clip(old_extents.front(), 0, begin));
  }
  std::ranges::for_each(inserted, append);
  for (Extent& extent : old_extents) {
    if (extent.key < end && extent.get_end() > begin) {
      removed.push_back(clip(extent, begin, end));
    }
    if (extent.get_end() > end) {
      append(extent.key < end ? clip(extent, end, kEndKey) : std::move(extent));
    }
  }
}

void ExtentTree::merge_nodes(uint64_t begin, uint64_t end) {
  CHECK(kind_ == TreeKind::kFile);
  merge_in(root_, begin, end);
  normalize_root();
}

void ExtentTree::merge_in(Node& node, uint64_t begin, uint64_t end) {
  if (node.content.level == 0) {
    return;
  }
  const size_t first = std::max<size_t>(find_index(node.content, begin), 1) - 1;
  for (size_t index = find_index(node.content, end - 1) + 1; index-- > first;) {
    try_merge_with_next(node, index);
  }
  const size_t last = find_index(node.content, end - 1);
  for (size_t index = find_index(node.content, begin); index <= last; ++index) {
    CHECK(node.children[index] != nullptr);
    mark_changed(*node.children[index]);
    merge_in(*node.children[index], begin, end);
  }
}

void ExtentTree::try_merge_with_next(Node& parent, size_t index) {
  if (index + 1 == parent.children.size() || !parent.children[index] ||
      !parent.children[index + 1]) {
    return;
  }
  Node& node = *parent.children[index];
  Node& next = *parent.children[index + 1];
  std::vector<Extent>& extents = node.content.extents;
  const size_t joined_count =
      node.content.level == 0 &&
              is_continued_by(extents.back(), next.content.extents.front(), volume_.snapshots)
          ? 1
          : 0;
  if (get_encoded_size(extents) + get_encoded_size(next.content.extents) >
      get_max_node_size() + (joined_count * kEncodedExtentSize)) {
    return;
  }
  // Leaves keep their capacity for checksums.
  const size_t size = get_written_size(extents);
  const size_t next_size = get_written_size(next.content.extents);
  if (const size_t capacity = get_checksum_capacity(node);

      (awaits_checksums(node.content) || awaits_checksums(next.content)) &&
      std::max(size, next_size) <= capacity &&
      size + next_size > capacity + (joined_count * kEncodedExtentSize)) {
    return;
  }
  mark_changed(node);
  mark_changed(next);
  if (joined_count == 1) {
    join_extents(extents.back(), next.content.extents.front());
  }
  std::ranges::copy(take_tail(next.content.extents, joined_count), std::back_inserter(extents));
  std::ranges::move(next.children, std::back_inserter(node.children));
  next.content.extents.clear();
  normalize_child(parent, index + 1);
  normalize_child(parent, index);
}

// serialize() sets the block and its checksum.
Extent ExtentTree::make_reference(const Node& changed_child) const {
  return {
      .key = changed_child.content.extents.front().key, .length = 1, .checksums = {kNoChecksum}};
}

// Erases the changed child at `index` if it is empty, splits it if it is too large, and updates its
// key. Only merge_nodes() joins nodes: a sparse tree costs space, but no more reads. A split after
// an append to the file leaves a node of long extents full, and any other split half full.
void ExtentTree::normalize_child(Node& parent, size_t index, bool is_append) {
  Node& child = *parent.children[index];
  const auto offset = static_cast<ptrdiff_t>(index);
  if (child.content.extents.empty()) {
    parent.content.extents.erase(parent.content.extents.begin() + offset);
    parent.children.erase(parent.children.begin() + offset);
    return;
  }
  parent.content.extents[index] = make_reference(child);
  if (fits_in_node(child.content, get_max_node_size())) {
    return;
  }
  std::vector<Extent>& extents = child.content.extents;
  const size_t kept_size = is_append && extents.size() < kMinBlocksPerNode
                               ? get_max_node_size() - kEncodedExtentSize
                               : get_encoded_size(extents) / 2;
  auto sibling = std::make_unique<Node>(
      *this, ExtentNode{child.content.level, split_extents(extents, kept_size)});
  if (child.content.level > 0) {
    sibling->children = take_tail(child.children, extents.size());
  }
  insert_sibling(parent, index, std::move(sibling));
  normalize_child(parent, index + 1, is_append);
  normalize_child(parent, index);
}

bool ExtentTree::fits_in_root(const ExtentNode& node) const {
  return fits_in_node(node, get_max_root_size(node, kind_, volume_.superblock));
}

void ExtentTree::add_root_level() {
  auto child = std::make_unique<Node>(*this, std::move(root_.content));
  child->children = std::exchange(root_.children, {});
  root_.content = {static_cast<uint16_t>(child->content.level + 1), {Extent{}}};
  mark_changed(*child);
  ++added_node_count_;
  root_.children.push_back(std::move(child));
  normalize_child(root_, 0);
}

void ExtentTree::normalize_root() {
  if (!fits_in_root(root_.content)) {
    add_root_level();
  }
  const auto holds_checksum_capacity = [this](const Node& child) {
    const size_t size = get_written_size(child.content.extents);
    return awaits_checksums(child.content) && size > get_checksum_capacity(root_) &&
           size <= get_checksum_capacity(child);
  };
  while (root_.children.size() == 1 && root_.children.front() &&
         fits_in_root(root_.children.front()->content) &&
         !holds_checksum_capacity(*root_.children.front())) {
    const std::unique_ptr<Node> child = std::move(root_.children.front());
    mark_changed(*child);
    root_.content = std::move(child->content);
    root_.children = std::move(child->children);
  }
  if (root_.content.extents.empty()) {
    root_.content.level = 0;
  }
}

const ExtentNode& ExtentTree::serialize() {
  serialize_children(root_);
  return root_.content;
}

void ExtentTree::serialize_children(Node& node) {
  for (size_t index = 0; index < node.children.size(); ++index) {
    Node* child = node.children[index].get();
    if (child == nullptr || child->block != 0) {
      continue;
    }
    serialize_children(*child);
    Metadata metadata{.type = MetadataType::kExtentNode};
    append_extent_node(metadata.payload, child->content);
    Extent& reference = node.content.extents[index];
    const BlockPointer pointer = blocks_.write_metadata_block(
        child->reservation, volume_.get_device(), metadata, !reference.checksums.empty());
    reference.value = child->block = pointer.block;
    reference.birth_epoch = child->birth_epoch = owner_epoch_;
    std::ranges::fill(reference.checksums, pointer.checksum);
    child->sequence = volume_.log.get_running_sequence();
    add_to_cache(*child);
  }
}

}  // namespace rollfs
