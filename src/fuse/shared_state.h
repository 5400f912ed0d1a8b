// The memory that the daemon shares with its supervisor.
#pragma once

#include <pthread.h>

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "fuse/channel.h"

namespace rollfs {

// Every KernelInodeId is below this limit.
inline constexpr KernelInodeId kKernelInodeIdLimit = KernelInodeId{1} << 26;

// The inodes of which the kernel may cache pages. One writer; only touched pages take memory.
class InodeBitmap {
 public:
  void insert(KernelInodeId inode);
  void erase(KernelInodeId inode);
  [[nodiscard]] bool contains(KernelInodeId inode) const;
  [[nodiscard]] std::vector<KernelInodeId> list_inodes() const;

 private:
  static constexpr size_t kWordBitCount = 64;

  // Accessed through std::atomic_ref, because a constructor would touch every page.
  mutable std::array<uint64_t, kKernelInodeIdLimit / kWordBitCount> words_;
  std::atomic<size_t> used_word_count_;
};

struct SharedState {
  struct Unmapper {
    void operator()(SharedState* state) const;
  };
  using Pointer = std::unique_ptr<SharedState, Unmapper>;

  // Returns a zeroed state in a mapping that child processes share.
  static Result<Pointer> create();

  // A robust mutex that the main thread of the daemon holds. It reveals the death of a daemon that
  // cannot be reaped because another of its threads is blocked in a kernel invalidation.
  pthread_mutex_t liveness_mutex;
  std::atomic<bool> is_serving;
  std::atomic<bool> is_leaving;  // The mount is to be removed when the daemon ends.
  std::atomic<TimePoint> lease_expiry;
  std::array<char, 2048> exit_message;  // The null-terminated cause of a failure of the daemon.
  InodeBitmap inodes_with_pages;
};

}  // namespace rollfs
