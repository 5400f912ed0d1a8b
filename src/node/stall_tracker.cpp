#include "node/stall_tracker.h"

#include <algorithm>
#include <set>

#include "fs/request_waits.h"

namespace rollfs {
namespace {

// A wait for another node that has lasted this long excuses every obligation.
constexpr Duration kLongWait = 1s;
// A node can always have such a wait, for another lock each time. An obligation of kMaxQueueTime
// is excused only by a wait that can be for a stuck node.
constexpr Duration kMaxQueueTime = 60s;
constexpr Duration kStuckWait = 10s;
// The answer to a wait can have arrived while the event loop was blocked.
constexpr Duration kMaxWaitStep = 100ms;
// Exceeds the time for which a waiter withdraws its request, or a shard is rebuilt.
constexpr Duration kMaxAbsence = 5s;
// An operation that issues command after command leaves the node idle in fewer samples.
constexpr int kMinIdlePercent = 25;
// So does a heavy load. From this time on, only an eviction keeps the stall within 30 s.
constexpr Duration kOverdueTime = 22s;
constexpr int kMinOverdueIdlePercent = 3;

// In the order of acquisition. Locks of the other types are held for long by design. Heartbeats
// contain the indexes, so a new type comes last.
constexpr auto kObligationTypes = std::to_array(
    {LockType::kRename, LockType::kDirectoryName, LockType::kPendingNames, LockType::kName,
     LockType::kDirectoryIndex, LockType::kBucket, kForwardedWriteType, LockType::kInode,
     kWatcherRequestType, LockType::kDirectoryTimes, LockType::kGroup, LockType::kPages});

size_t get_rank(LockName name) {
  return std::ranges::find(kObligationTypes, LockType{name.type}) - kObligationTypes.begin();
}

void add_key(std::vector<WaitKey>& keys, LockName name) {
  constexpr uint64_t kNumberLimit = uint64_t{1} << 28U;
  const auto key =
      static_cast<WaitKey>((get_rank(name) * kNumberLimit) + (name.number % kNumberLimit));
  if (keys.size() < StallReport::kMaxKeyCount && std::ranges::count(keys, key) == 0) {
    keys.push_back(key);
  }
}

}  // namespace

Duration StallTracker::Obligation::get_local_stall(LockName name) const {
  const bool is_overdue = unexcused_time >= kOverdueTime;
  const int min_percent = is_overdue ? kMinOverdueIdlePercent : kMinIdlePercent;
  // The disk explains no busy event loop, no wait for the kernel, and not the request of a watcher,
  // which takes one read.
  const bool is_disk_irrelevant =
      2 * diskless_time >= unexcused_time || LockType{name.type} == kWatcherRequestType;
  const bool is_local =
      100 * idle_time >= min_percent * unexcused_time || (is_overdue && is_disk_irrelevant);
  return absence == 0s && is_local ? unexcused_time : 0s;
}

void StallTracker::record_sample(const WaitSnapshot& waits, Activity activity, Duration elapsed) {
  const std::map<uint64_t, RemoteWait> earlier_waits = std::exchange(remote_waits_, {});
  for (const auto& [name, serial] : waits.remote_waits) {
    const auto earlier = earlier_waits.find(serial);
    remote_waits_[serial] = {name, earlier == earlier_waits.end()
                                       ? 0s
                                       : earlier->second.age + std::min(elapsed, kMaxWaitStep)};
  }
  const Duration longest_wait = remote_waits_.empty() ? 0s : remote_waits_.begin()->second.age;
  std::set<LockName> kernel_waits;
  for (const WaitRecord& wait : waits.kernel_waits) {
    kernel_waits.insert(wait.name);
  }
  const bool is_idle = activity == Activity::kIdle && remote_waits_.empty();

  for (auto& [name, obligation] : obligations_) {
    obligation.absence += elapsed;
  }
  std::map<LockName, uint64_t> oldest_serials;  // A sender repeats an unanswered request.
  for (const auto& [name, serial] : waits.obligations) {
    if (get_rank(name) < kObligationTypes.size()) {
      oldest_serials.emplace(name, serial);
    }
  }
  for (const auto& [name, serial] : oldest_serials) {
    Obligation& obligation = obligations_[name];
    if (obligation.serial != serial && obligation.serial != 0) {
      obligation = {};
    }
    obligation.serial = serial;
    obligation.absence = {};
    obligation.age += elapsed;
    const bool is_excused =
        activity == Activity::kDisturbed ||
        longest_wait >= (obligation.age < kMaxQueueTime ? kLongWait : kStuckWait);
    const bool is_diskless = activity == Activity::kComputing || kernel_waits.contains(name);
    obligation.unexcused_time += is_excused ? 0s : elapsed;
    obligation.idle_time += is_idle ? elapsed : 0s;
    obligation.diskless_time += is_diskless && !is_excused ? elapsed : 0s;
  }
  std::erase_if(obligations_, [](const auto& entry) { return entry.second.absence > kMaxAbsence; });
}

std::optional<StallReport> StallTracker::report_stall() const {
  StallReport report;
  std::multimap<Duration, LockName, std::greater<>> names_by_age;
  for (const auto& [name, obligation] : obligations_) {
    if (obligation.absence == 0s && obligation.age >= StallReport::kMinAge) {
      names_by_age.emplace(obligation.age, name);
      report.local_stall = std::max(report.local_stall, obligation.get_local_stall(name));
    }
  }
  for (const auto& [age, name] : names_by_age) {
    add_key(report.blocked_keys, name);
  }
  for (const auto& [serial, wait] : remote_waits_) {
    if (wait.age >= StallReport::kMinAge) {
      add_key(report.awaited_keys, wait.name);
    }
  }
  return names_by_age.empty() ? std::nullopt : std::optional(report);
}

std::optional<LockName> StallTracker::find_stalled_name() const {
  const auto longest = std::ranges::max_element(obligations_, {}, [](const auto& entry) {
    return entry.second.get_local_stall(entry.first);
  });
  if (longest == obligations_.end() ||
      longest->second.get_local_stall(longest->first) < StallReport::kMinAge) {
    return std::nullopt;
  }
  return longest->first;
}

void StallTracker::save_state(StateWriter& writer) const {
  writer.write_count(obligations_.size());
  for (const auto& [name, obligation] : obligations_) {
    writer.write(name.type, name.number, obligation.age, obligation.unexcused_time,
                 obligation.idle_time);
  }
}

void StallTracker::restore_state(StateReader& reader) {
  for (size_t count = reader.read_count(); count > 0; --count) {
    Obligation& obligation = obligations_[{reader.read<uint8_t>(), reader.read<uint64_t>()}];
    for (Duration* time : {&obligation.age, &obligation.unexcused_time, &obligation.idle_time}) {
      *time = std::clamp<Duration>(reader.read<Duration>(), 0s, 1h);
    }
  }
}

}  // namespace rollfs
