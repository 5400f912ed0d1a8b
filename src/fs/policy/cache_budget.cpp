#include "fs/policy/cache_budget.h"

#include "base/heap.h"
#include "fs/policy/hint.h"
#include "fs/snapshot/snapshot_cache.h"

namespace rollfs {
namespace {

// Bytes of heap per object, with its hash table entries. Measured in journal/cache-budget.md.
constexpr uint64_t kLockSize = 210;
constexpr uint64_t kMasteredResourceSize = 220;
constexpr uint64_t kReferenceSize = 450;  // With the state and the name in the FUSE layer.
constexpr uint64_t kSectorSize = sizeof(Sector) + 160;
constexpr uint64_t kInodeSize = sizeof(Inode) + kSectorSize + 60;
constexpr uint64_t kDirectorySize = sizeof(Directory) + kSectorSize + 400;

constexpr uint64_t kLocksPerFile = 2;
constexpr uint64_t kSizePerLock = kLockSize + ((kReferenceSize + kInodeSize) / kLocksPerFile);

constexpr uint64_t kMinLockLimit = 512;
constexpr uint64_t kOperationsPerUpdate = 16;

uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace

void CacheBudget::set_cache_size(uint64_t cache_size) {
  cache_size_ = cache_size;
  metadata_share_ = std::min(metadata_share_, cache_size / 2);
  caches_.data.set_max_capacity(get_max_data_size(cache_size));
  update_limits();
}

void CacheBudget::record_operation() {
  if (operation_count_++ % kOperationsPerUpdate == 0) {
    update_limits();
  }
}

uint64_t CacheBudget::get_metadata_size() const {
  const LockStatistics locks = volume_.locks.get_statistics();
  const uint64_t reference_count = caches_.references.get_count();
  // Open files, the kernel's directories and the locks of other nodes cannot be evicted. Counting
  // them without a limit would let them displace the whole cache.
  const uint64_t pinned_size = (reference_count * (kReferenceSize + kLockSize)) +
                               (caches_.snapshots.get_reference_count() * kReferenceSize) +
                               (locks.mastered_resource_count * kMasteredResourceSize);
  return std::min(pinned_size, cache_size_ / 2) +
         (subtract_saturating(locks.cached_lock_count, reference_count) * kLockSize) +
         (caches_.inodes.get_count() * kInodeSize) + caches_.inodes.get_node_cache().get_size() +
         (caches_.directories.get_count() * kDirectorySize) + caches_.buckets.get_size() +
         caches_.snapshots.get_size();
}

void CacheBudget::update_limits() {
  caches_.inodes.get_node_cache().set_capacity(cache_size_ / 8);
  caches_.snapshots.set_capacity(cache_size_ / 6);
  const uint64_t max_share = cache_size_ / 2;
  const uint64_t metadata_size = get_metadata_size();
  extend_heap_huge_pages(metadata_size + caches_.data.get_size());
  metadata_share_ = std::clamp(metadata_size, metadata_share_, max_share);
  const uint64_t data_share = std::min(caches_.data.get_size() + (cache_size_ / 5), max_share);
  // Data keeps its share while the eviction of metadata lags, but grows only into free memory.
  caches_.data.set_capacity(
      std::max(subtract_saturating(cache_size_, std::max(metadata_size, metadata_share_)),
               std::min(caches_.data.get_capacity(), data_share)));

  // Three eighths remain for inodes and locks.
  caches_.buckets.set_capacity((cache_size_ / 8 * 5) - data_share);

  // Not every lock covers kSizePerLock bytes. The next update corrects the resulting error.
  const uint64_t lock_count = volume_.locks.get_statistics().cached_lock_count;
  const uint64_t target_lock_count = subtract_saturating(
      lock_count + ((cache_size_ - data_share) / kSizePerLock), metadata_size / kSizePerLock);
  const uint64_t lock_limit =
      apply_hint(volume_, /*decision=*/true)
          ? std::max({target_lock_count, cache_size_ / 8 / kSizePerLock, kMinLockLimit})
          : kMinLockLimit;
  volume_.locks.set_cached_lock_limit(lock_limit);
  volume_.kernel_cache.set_inode_limit(lock_limit / kLocksPerFile);
}

}  // namespace rollfs
