#include "fuse/state/inode_index_pool.h"

#include "base/hash.h"

namespace rollfs {
namespace {

std::optional<KernelInodeId> pop_index(std::vector<KernelInodeId>& indexes) {
  if (indexes.empty()) {
    return std::nullopt;
  }
  const KernelInodeId index = indexes.back();
  indexes.pop_back();
  return index;
}

}  // namespace

std::optional<KernelInodeId> InodeIndexPool::take_index(InodeId id) {
  if (is_snapshot_inode(id)) {
    next_class_ =
        (mix_bits(get_snapshot_record(id.number)) + get_snapshot_epoch(id.number)) % kClassCount;
    if (!snapshot_indexes_.at(next_class_).empty()) {
      return pop_index(snapshot_indexes_.at(next_class_));
    }
  } else if (!live_indexes_.empty()) {
    return pop_index(live_indexes_);
  } else {
    while (new_index_count_ > 0 && new_indexes_.at(next_class_).empty()) {
      next_class_ = (next_class_ + 1) % kClassCount;
    }
  }
  const std::optional<KernelInodeId> index = pop_index(new_indexes_.at(next_class_));
  new_index_count_ -= index ? 1 : 0;
  return index;
}

void InodeIndexPool::add_new_index(KernelInodeId index) {
  new_indexes_.at(index % kClassCount).push_back(index);
  ++new_index_count_;
}

void InodeIndexPool::return_index(KernelInodeId index, bool was_snapshot_inode) {
  (was_snapshot_inode ? snapshot_indexes_.at(index % kClassCount) : live_indexes_).push_back(index);
}

}  // namespace rollfs
