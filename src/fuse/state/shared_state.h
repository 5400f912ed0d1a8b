// The memory that the daemon shares with its supervisor.
#pragma once

#include <pthread.h>

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"
#include "fuse/protocol/channel.h"

namespace rollfs {

// The inodes of which the kernel may cache pages. One writer; only touched pages take memory.
class InodeBitmap {
 public:
  // Raises get_id_limit() above `inode`. Call it for each inode that the kernel is given.
  void extend(KernelInodeId inode);
  [[nodiscard]] KernelInodeId get_id_limit() const { return used_word_count_ * kWordBitCount; }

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

struct DaemonIdentity {
  pid_t process_id = 0;
  uint32_t handover_count = 0;  // The number of daemons that served the mount before it.

  bool operator==(const DaemonIdentity&) const = default;
};

// The processes of a live upgrade map it together, so its layout is part of the handover format.
struct SharedState {
  struct Unmapper {
    void operator()(SharedState* state) const;
    FileDescriptor memory_file;
  };
  using Pointer = std::unique_ptr<SharedState, Unmapper>;

  // Returns a zeroed state in a mapping that child processes share.
  static Result<Pointer> create(bool is_exported = false);
  // Maps the state of another process, which has passed get_descriptor().
  static Result<Pointer> map_file(FileDescriptor memory_file);
  static int get_descriptor(const Pointer& state) { return state.get_deleter().memory_file.get(); }

  // A robust mutex that the main thread of the daemon holds. It reveals the death of a daemon that
  // cannot be reaped because another of its threads is blocked in a kernel invalidation.
  pthread_mutex_t& get_liveness_mutex(uint32_t handover_count) {
    return liveness_mutexes.at(handover_count % liveness_mutexes.size()).mutex;
  }
  // Initializes that mutex, which a failed successor may have left locked, and locks it.
  void lock_liveness_mutex(uint32_t handover_count);

  // Commits a live upgrade. Both daemons call it, and the first call counts.
  void record_handover(DaemonIdentity predecessor, pid_t successor_id, uint32_t format);

  // Returns null unless the mount is exported.
  NodeIdArray* get_node_ids() { return is_exported ? &node_ids : nullptr; }

  struct alignas(64) PaddedMutex {
    pthread_mutex_t mutex;
  };

  std::array<PaddedMutex, 2> liveness_mutexes;  // Successive daemons alternate.
  std::atomic<DaemonIdentity> daemon;
  std::atomic<TimePoint> lease_expiry;
  std::atomic<uint32_t> handover_format;  // That of the last handover.
  // The `handover_count` of the daemon whose binary the supervisor runs.
  std::atomic<uint32_t> supervisor_handover_count;
  std::atomic<bool> is_serving;
  std::atomic<bool> is_leaving;         // The mount is to be removed when the daemon ends.
  std::array<char, 2048> exit_message;  // The null-terminated cause of a failure of the daemon.
  bool is_exported;
  InodeBitmap inodes_with_pages;
  NodeIdArray node_ids;  // Can be beyond the end of the file unless `is_exported`.
};

}  // namespace rollfs
