#include "fuse/open_files/size_inflater.h"

#include "base/probe.h"

namespace rollfs {
namespace {

// Each takes a thread.
constexpr size_t kMaxInflationTaskCount = 32;

// Keeps the low 32 bits, from which the kernel answers FIONREAD without a request.
uint64_t get_inflated_size(uint64_t size) {
  constexpr uint64_t kModulus = uint64_t{1} << 32U;
  return kMaxFileSize + kModulus + (size % kModulus);
}

}  // namespace

void SizeInflater::handle_lease_expiry() {
  has_lease_ = false;
  for (const InodeId id : descriptors_.list_open_files()) {
    queued_inodes_.push_back(dependencies_.table.find_inode(id));
  }
  for (size_t count = std::min(queued_inodes_.size(), kMaxInflationTaskCount); count > 0; --count) {
    tasks_.spawn(inflate_queued_sizes());
  }
}

void SizeInflater::handle_lease_renewal() {
  has_lease_ = true;
  queued_inodes_.clear();
  tasks_.spawn(restore_sizes());
}

bool SizeInflater::is_inflated(KernelInodeId inode) const {
  const uint64_t max_size = dependencies_.sizes.get_state(inode).max_size;
  return max_size > kMaxFileSize && max_size != CachedSize::kUnknown;
}

bool SizeInflater::needs_inflation(KernelInodeId inode) const {
  const OpenCounts counts = descriptors_.get_counts(inode);
  return !has_lease_ && counts.total > 0 && counts.writable == 0;
}

Task<> SizeInflater::inflate_queued_sizes() {
  while (!queued_inodes_.empty()) {
    const KernelInodeId inode = queued_inodes_.back();
    queued_inodes_.pop_back();
    if (needs_inflation(inode)) {
      // An lseek() that has been answered still reads the cached size.
      co_await dependencies_.sizes.wait_for_locked_replies(inode);
    }
    if (needs_inflation(inode)) {
      count_probe("fuse.open_size_inflated");
      inflated_inodes_.insert(inode);
      dependencies_.table.get_inode(inode).metadata.attributes.record_discarded_reply();
      CachedSize& cached = dependencies_.sizes.get_state(inode);
      cached.max_size = get_inflated_size(UINT32_MAX);  // Also replaces CachedSize::kUnknown.
      co_await dependencies_.sizes.store_size(inode, get_inflated_size(cached.min_size));
    }
  }
}

// Each request that depends on the size lowers it too, but an older release would not after a live
// downgrade.
Task<> SizeInflater::restore_sizes() {
  while (has_lease_ && !inflated_inodes_.empty()) {
    const KernelInodeId inode = inflated_inodes_.extract(inflated_inodes_.begin()).value();
    if (descriptors_.get_counts(inode).total > 0 && is_inflated(inode)) {
      synchronizer_.start_refetch(inode);
      co_await synchronizer_.wait_for_update(inode, synchronizer_.get_update_number(inode));
    }
  }
}

}  // namespace rollfs
