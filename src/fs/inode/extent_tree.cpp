#include "fs/inode/extent_tree.h"

#include <algorithm>

#include "format/directory.h"
#include "format/inode.h"
#include "runtime/combinators.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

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

// For the leaves of a file.
bool is_continued_by(const Extent& extent, const Extent& next) {
  return extent.get_end() == next.key && extent.value + extent.length == next.value &&
         extent.is_unwritten == next.is_unwritten;
}

// The first append to an unwritten extent splits it. A leaf keeps one entry free for that, unless
// such a split has used it, so that appends to preallocated blocks need no further node.
bool fits_with_spare_entry(const ExtentNode& node, size_t capacity) {
  const std::vector<Extent>& extents = node.extents;
  if (extents.size() != capacity) {
    return extents.size() < capacity;
  }
  const auto can_split = [](const Extent& extent) {
    return extent.is_unwritten && extent.length > 1;
  };
  const auto is_split = [](const Extent& extent, const Extent& next) {
    return !extent.is_unwritten &&
           is_continued_by({extent.key, extent.length, extent.value, true}, next);
  };
  return std::ranges::none_of(extents, can_split) ||
         std::ranges::adjacent_find(extents, is_split) != extents.end();
}

template <typename T>
std::vector<T> take_tail(std::vector<T>& elements, size_t first_index) {
  const auto first = elements.begin() + static_cast<ptrdiff_t>(first_index);
  std::vector<T> tail(std::make_move_iterator(first), std::make_move_iterator(elements.end()));
  elements.erase(first, elements.end());
  return tail;
}

}  // namespace

ExtentTree::Node::Node(ExtentNode node_content)
    : content(std::move(node_content)), children(content.level > 0 ? content.extents.size() : 0) {}

ExtentTree::ExtentTree(Volume& volume, BlockPool& blocks, TreeKind kind, ExtentNode root)
    : volume_(volume), blocks_(blocks), kind_(kind), root_(std::move(root)) {}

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
    CO_TRY(co_await run_all(volume_.get_loop(), std::move(loads)));
  }
}

Task<Result<uint64_t>> ExtentTree::load_last_leaf() {
  CO_TRY(co_await load(kEndKey - 1, kEndKey));
  const Node* node = &root_;
  bool is_only_leaf = true;
  for (; node->content.level > 0; node = node->children.back().get()) {
    is_only_leaf = is_only_leaf && node->children.size() == 1;
  }
  co_return is_only_leaf ? 0 : node->content.extents.front().key;
}

Task<Result<Extents>> ExtentTree::load_next_extents(uint64_t key) {
  while (true) {
    CO_TRY(co_await load(key, key + 1));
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
      find_missing(*node.children[index], begin, end, missing);
    } else {
      missing.push_back({node.content.extents[index], node.content.level});
    }
  }
}

Task<Result<>> ExtentTree::load_child(MissingChild child) {
  Result<Metadata> block = co_await volume_.get_device().read_block(child.reference.value);
  // The tree can change during the read, so find the parent again.
  Node* parent = &root_;
  while (parent != nullptr && parent->content.level > child.parent_level) {
    parent = parent->children[find_index(parent->content, child.reference.key)].get();
  }
  if (parent == nullptr || parent->content.level != child.parent_level) {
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
    co_return add_context(content.error(), fmt::format("extent node {}", child.reference.value));
  }
  parent->children[index] = std::make_unique<Node>(std::move(*content));
  parent->children[index]->block = child.reference.value;
  co_return {};
}

Extents ExtentTree::find(uint64_t begin, uint64_t end) const {
  Extents found;
  find_in(root_, begin, end, found);
  return found;
}

bool ExtentTree::has_leaf_capacity(uint64_t key, size_t count) const {
  const Node* node = &root_;
  while (node->content.level > 0) {
    node = node->children[find_index(node->content, key)].get();
    CHECK(node != nullptr);
  }
  return node->content.extents.size() + count < get_capacity(*node);
}

size_t ExtentTree::get_capacity(const Node& node) const {
  return &node == &root_ ? get_root_capacity() : get_extent_capacity(kBlockSize - kEnvelopeSize);
}

bool ExtentTree::fits_in_node(const ExtentNode& node, size_t capacity) const {
  return keeps_spare_entries_ ? fits_with_spare_entry(node, capacity)
                              : node.extents.size() <= capacity;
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
    blocks_.free({std::exchange(node.block, 0), 1});
  }
  if (node.reservation.get_count() == 0) {
    node.reservation = blocks_.reserve(1);
  }
}

Extents ExtentTree::replace(uint64_t begin, uint64_t end, const Extents& inserted) {
  Extents removed;
  replace_in(root_, begin, end, inserted, removed);
  normalize_root();
  return removed;
}

void ExtentTree::replace_in(Node& node, uint64_t begin, uint64_t end, const Extents& inserted,
                            Extents& removed) {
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
    replace_in(*node.children[index], begin, end, index == first ? inserted : Extents(), removed);
    normalize_child(node, index);
  }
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
  const std::vector<Extent> old_extents = take_tail(leaf.extents, find_index(leaf, begin));
  const auto append = [&](const Extent& extent) {
    Extent* last = leaf.extents.empty() ? nullptr : &leaf.extents.back();
    if (kind_ == TreeKind::kFile && last != nullptr && is_continued_by(*last, extent)) {
      last->length += extent.length;
    } else {
      leaf.extents.push_back(extent);
    }
  };
  if (!old_extents.empty() && old_extents.front().key < begin) {
    append(clip(old_extents.front(), 0, begin));
  }
  std::ranges::for_each(inserted, append);
  for (const Extent& extent : old_extents) {
    if (extent.key < end && extent.get_end() > begin) {
      removed.push_back(clip(extent, begin, end));
    }
    if (extent.get_end() > end) {
      append(clip(extent, end, kEndKey));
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
      node.content.level == 0 && is_continued_by(extents.back(), next.content.extents.front()) ? 1
                                                                                               : 0;
  if (extents.size() + next.content.extents.size() - joined_count >
      get_extent_capacity(kBlockSize - kEnvelopeSize)) {
    return;
  }
  mark_changed(node);
  mark_changed(next);
  extents.back().length += joined_count == 1 ? next.content.extents.front().length : 0;
  std::ranges::copy(take_tail(next.content.extents, joined_count), std::back_inserter(extents));
  std::ranges::move(next.children, std::back_inserter(node.children));
  next.content.extents.clear();
  normalize_child(parent, index + 1);
  normalize_child(parent, index);
}

// Erases the changed child at `index` if it is empty, splits it if it is too large, and updates its
// key. Only merge_nodes() joins nodes: a sparse tree costs space, but no more reads.
void ExtentTree::normalize_child(Node& parent, size_t index) {
  Node& child = *parent.children[index];
  const auto offset = static_cast<ptrdiff_t>(index);
  if (child.content.extents.empty()) {
    parent.content.extents.erase(parent.content.extents.begin() + offset);
    parent.children.erase(parent.children.begin() + offset);
    return;
  }
  parent.content.extents[index] = {child.content.extents.front().key, 1, 0};
  const size_t capacity = get_extent_capacity(kBlockSize - kEnvelopeSize);
  while (!fits_in_node(child.content, capacity)) {
    const size_t size = child.content.extents.size();
    const size_t first_moved = size - std::min(size / 2, capacity);
    auto sibling = std::make_unique<Node>(
        ExtentNode{child.content.level, take_tail(child.content.extents, first_moved)});
    if (child.content.level > 0) {
      sibling->children = take_tail(child.children, first_moved);
    }
    mark_changed(*sibling);
    parent.content.extents.insert(parent.content.extents.begin() + offset + 1,
                                  {sibling->content.extents.front().key, 1, 0});
    parent.children.insert(parent.children.begin() + offset + 1, std::move(sibling));
  }
}

size_t ExtentTree::get_root_capacity() const {
  return kind_ == TreeKind::kFile ? get_inode_root_capacity(volume_.superblock)
                                  : get_index_root_capacity(volume_.superblock);
}

void ExtentTree::normalize_root() {
  const size_t capacity = get_root_capacity();
  if (!fits_in_node(root_.content, capacity)) {
    auto child = std::make_unique<Node>(std::move(root_));
    root_ = Node({static_cast<uint16_t>(child->content.level + 1), {Extent{}}});
    mark_changed(*child);
    root_.children.front() = std::move(child);
    normalize_child(root_, 0);
  }
  while (root_.children.size() == 1 && root_.children.front() &&
         fits_in_node(root_.children.front()->content, capacity)) {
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
    child->block = blocks_.write_metadata_block(child->reservation, volume_.get_device(), metadata);
    node.content.extents[index].value = child->block;
  }
}

}  // namespace rollfs
