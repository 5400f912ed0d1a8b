#include "file_locks/deadlock_detector.h"

#include <algorithm>

#include "base/hash.h"
#include "base/probe.h"
#include "base/scope_exit.h"

namespace rollfs {
namespace {

// Probes are repeated, because a lock can pass to another holder without a new wait.
constexpr Duration kMinProbeInterval = 50ms;
constexpr Duration kMaxProbeInterval = 4s;
constexpr size_t kMaxForwardedRoundCount = 1024;

void extend_path(std::vector<WaitId>& path, WaitId id) {
  if (path.size() == DeadlockProbe::kMaxPathLength) {
    path[1].start_time = mix_bits(mix_bits(path[1].start_time) + path[2].slot) ^ path[2].start_time;
    path.erase(path.begin() + 2);
  }
  path.push_back(id);
}

}  // namespace

WaitId DeadlockDetector::make_wait_id() {
  last_start_time_ = std::max<uint64_t>(last_start_time_ + 1,
                                        services_.loop.get_wall_time().time_since_epoch() / 1ns);
  return {last_start_time_, services_.self.slot};
}

Task<> DeadlockDetector::wait_for_deadlock(WaitId id, const AwaitedLock& awaited) {
  const std::pair key(awaited.lock.owner, id);
  Wait& wait = waits_[key];
  const ScopeExit erase_wait([&] { waits_.erase(key); });
  wait.awaited = &awaited;
  for (Duration interval = kMinProbeInterval; !wait.is_deadlocked;
       interval = std::min(2 * interval, kMaxProbeInterval)) {
    const size_t cycle_count = wait.cycles.size();
    forward_probe(wait, {.round = ++wait.round, .path = {id}});
    if (!wait.is_deadlocked && wait.cycles.size() == cycle_count) {
      co_await wait.probe_returned.wait_until(services_.loop.get_time() + interval);
    }
  }
  count_probe("file_locks.deadlock_found");
}

void DeadlockDetector::forward_probe(const Wait& wait, DeadlockProbe probe) {
  const auto& [table_number, lock, holder] = *wait.awaited;
  probe.awaited_lock = lock;
  if (holder == services_.self) {
    receive_probe(table_number, probe);
  } else {
    services_.send_probe(holder, table_number, std::move(probe));
  }
}

void DeadlockDetector::receive_probe(uint64_t table_number, const DeadlockProbe& probe) {
  const bool is_local = probe.path.back().slot == services_.self.slot;
  std::set<uint64_t> owners;
  for (const FileLock& held : services_.get_locks(table_number)) {
    if (are_conflicting(held, probe.awaited_lock) &&
        (!is_local || held.owner != probe.awaited_lock.owner)) {
      owners.insert(held.owner);
    }
  }
  const WaitId first = probe.path.front();
  for (const uint64_t owner : owners) {
    for (auto entry = waits_.lower_bound({owner, {}});
         entry != waits_.end() && entry->first.first == owner; ++entry) {
      const WaitId id = entry->first.second;
      Wait& wait = entry->second;
      if (wait.forwarded_rounds.size() == kMaxForwardedRoundCount) {
        wait.forwarded_rounds.clear();
      }
      if (id == first) {
        record_cycle(wait, probe);
      } else if (id < first && wait.forwarded_rounds[first] < probe.round) {
        wait.forwarded_rounds[first] = probe.round;
        DeadlockProbe next = probe;
        extend_path(next.path, id);
        forward_probe(wait, std::move(next));
      }
    }
  }
}

void DeadlockDetector::record_cycle(Wait& wait, const DeadlockProbe& probe) {
  const uint32_t first_round = wait.cycles.try_emplace(probe.path, wait.round).first->second;
  wait.is_deadlocked |= probe.round > first_round;
  wait.probe_returned.notify_all();
}

}  // namespace rollfs
