// Finds cycles of processes that wait for each other's POSIX locks, on any nodes.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "file_locks/file_lock_codec.h"
#include "runtime/sync.h"

namespace rollfs {

// A wait sends a probe to the holder of its lock, which passes it on if it waits too. Only older
// waits pass a probe on, so only the newest wait of a cycle fails, as in Linux. A probe sees the
// waits at different times, so a second one must then take the same path.
class DeadlockDetector {
 public:
  struct Dependencies {
    EventLoop& loop;
    NodeId self;
    std::function<std::span<const FileLock>(uint64_t table_number)> get_locks;
    std::function<void(NodeId, uint64_t table_number, DeadlockProbe)> send_probe;  // May lose it.
  };

  struct AwaitedLock {
    uint64_t table_number = 0;
    FileLock lock;
    NodeId holder;  // Of the last conflict.
  };

  explicit DeadlockDetector(Dependencies dependencies) : services_(std::move(dependencies)) {}

  WaitId make_wait_id();
  // Returns if the wait for `awaited` closes a cycle. The caller keeps `awaited` current.
  Task<> wait_for_deadlock(WaitId id, const AwaitedLock& awaited);
  void receive_probe(uint64_t table_number, const DeadlockProbe& probe);

 private:
  struct Wait {
    const AwaitedLock* awaited = nullptr;
    uint32_t round = 0;                           // That of its last probe.
    std::map<WaitId, uint32_t> forwarded_rounds;  // By the first wait of the probe.
    // The path of each probe that has returned, with `round` at that time.
    std::map<std::vector<WaitId>, uint32_t> cycles;
    bool is_deadlocked = false;
    WaitQueue probe_returned;
  };

  void forward_probe(const Wait& wait, DeadlockProbe probe);
  static void record_cycle(Wait& wait, const DeadlockProbe& probe);

  Dependencies services_;
  std::map<std::pair<uint64_t, WaitId>, Wait> waits_;  // By owner.
  uint64_t last_start_time_ = 0;
};

}  // namespace rollfs
