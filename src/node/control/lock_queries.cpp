#include "node/control/lock_queries.h"

#include <map>
#include <set>

#include "dlm/lock_mode.h"
#include "dlm/lock_watch.h"
#include "fs/volume.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

// What the number of a lock identifies.
enum class LockSubject : uint8_t { kOther, kInode, kWatchedInode, kBucket, kFileLockTable };

struct LockTypeDescription {
  uint16_t type = 0;
  std::string_view name;
  LockSubject subject = LockSubject::kOther;
};

constexpr uint16_t to_key_type(LockType type) { return static_cast<uint16_t>(type); }

constexpr auto kLockTypes = std::to_array<LockTypeDescription>({
    {to_key_type(LockType::kSlot), "slot"},
    {to_key_type(LockType::kRename), "rename"},
    {to_key_type(LockType::kDirectoryName), "directory_name", LockSubject::kInode},
    {to_key_type(LockType::kDirectoryMaintenance), "directory_maintenance", LockSubject::kInode},
    {to_key_type(LockType::kDirectoryIndex), "directory_index", LockSubject::kInode},
    {to_key_type(LockType::kBucket), "bucket", LockSubject::kBucket},
    {to_key_type(LockType::kOpen), "open", LockSubject::kInode},
    {to_key_type(LockType::kInode), "inode", LockSubject::kInode},
    {to_key_type(LockType::kDirectoryTimes), "directory_times", LockSubject::kInode},
    {to_key_type(LockType::kSpace), "space"},
    {to_key_type(LockType::kQuota), "quota"},
    {to_key_type(LockType::kSystemFiles), "system_files"},
    {to_key_type(LockType::kSnapshots), "snapshots"},
    {to_key_type(LockType::kGroup), "group"},
    {to_key_type(LockType::kGrowth), "growth"},
    {to_key_type(LockType::kExecution), "execution", LockSubject::kInode},
    {to_key_type(LockType::kPages), "pages", LockSubject::kInode},
    {to_key_type(LockType::kRange), "range"},
    {to_key_type(LockType::kPendingNames), "pending_names", LockSubject::kInode},
    {to_key_type(LockType::kName), "name"},
    {to_key_type(LockType::kInode) + kWatchTypeOffset, "inode_watch", LockSubject::kWatchedInode},
    {to_key_type(LockType::kExecution) + kWatchTypeOffset, "execution_watch",
     LockSubject::kWatchedInode},
    {kTokenLockType, "file_lock_token", LockSubject::kFileLockTable},
    {kPresenceLockType, "file_lock_presence", LockSubject::kFileLockTable},
    {kFcntlKeyType, "fcntl", LockSubject::kInode},
    {kFlockKeyType, "flock", LockSubject::kInode},
});

LockKey make_key(LockName name) { return {name.type, name.number}; }

LockKey make_key(FileLockTarget target) {
  return {target.kind == FileLockKind::kFlock ? kFlockKeyType : kFcntlKeyType, target.inode_number};
}

std::optional<RecordNumber> find_inode_number(const ClusterFilesystem& filesystem,
                                              LockSubject subject, uint64_t number) {
  switch (subject) {
    case LockSubject::kInode:
      return number;
    case LockSubject::kWatchedInode:
      return get_watched_name({kWatchTypeOffset, number}).number;
    case LockSubject::kBucket:
      return filesystem.inspect_record(number).bucket_directory;
    case LockSubject::kFileLockTable:
      return get_file_lock_target(number).inode_number;
    case LockSubject::kOther:
      break;
  }
  return std::nullopt;
}

Json encode_distributed_lock(Incarnation& incarnation, LockKey key) {
  Json state = {{"type", fmt::format("type_{}", key.first)},
                {"holders", Json::array()},
                {"waiters", Json::array()},
                {"unreported_node_ids", Json::array()}};
  if (const auto* type = std::ranges::find(kLockTypes, key.first, &LockTypeDescription::type);
      type != kLockTypes.end()) {
    state["type"] = type->name;
    if (const auto inode =
            find_inode_number(incarnation.get_filesystem(), type->subject, key.second)) {
      state["inode"] = *inode;
    }
  }
  if (!std::in_range<uint8_t>(key.first)) {
    return state;
  }
  const LockInspection lock =
      incarnation.get_locks().inspect_lock({static_cast<uint8_t>(key.first), key.second});
  for (const auto& [node, mode] : lock.holders) {
    state["holders"].push_back({{"node_id", node.slot}, {"mode", get_mode_name(mode)}});
  }
  for (const NodeId node : lock.unreported_nodes) {
    state["unreported_node_ids"].push_back(node.slot);
  }
  return state;
}

// The two modes of a file lock conflict with each other exactly as PR and EX do.
Json encode_file_lock(const FileLock& lock, SlotIndex slot) {
  const bool is_shared = lock.mode == FileLockMode::kShared;
  return {{"node_id", slot},
          {"mode", get_mode_name(is_shared ? LockMode::kProtectedRead : LockMode::kExclusive)},
          {"pid", lock.process_id},
          {"owner", fmt::format("{:x}", lock.owner)},
          {"first_byte", lock.range.first},
          {"last_byte", lock.range.last}};
}

}  // namespace

std::string get_lock_type_name(uint8_t type) {
  const auto* description = std::ranges::find(kLockTypes, type, &LockTypeDescription::type);
  return description != kLockTypes.end() ? std::string(description->name) : std::to_string(type);
}

std::vector<LockKey> list_lock_keys(Incarnation& incarnation, bool includes_held) {
  constexpr size_t kMaxCount = kMaxInspectionItemCount + 1;
  std::multimap<TimePoint, LockKey> candidates;
  for (const LockWait& wait : incarnation.get_locks().list_waits()) {
    candidates.emplace(wait.start_time, make_key(wait.name));
  }
  for (const FileLockUse& use : incarnation.get_file_locks().list_uses()) {
    if (use.wait_start_time || includes_held) {
      candidates.emplace(use.wait_start_time.value_or(TimePoint::max()), make_key(use.target));
    }
  }
  for (const LockName name :
       incarnation.get_locks().list_held_names(includes_held ? kMaxCount : 0)) {
    candidates.emplace(TimePoint::max(), make_key(name));
  }
  std::set<LockKey> seen_keys;
  std::vector<LockKey> keys;
  for (const auto& [time, key] : candidates) {
    if (keys.size() < kMaxCount && seen_keys.insert(key).second) {
      keys.push_back(key);
    }
  }
  return keys;
}

Json encode_lock_states(Incarnation& incarnation, const std::vector<LockKey>& keys, TimePoint now) {
  const SlotIndex slot = incarnation.get_membership().get_node_id().slot;
  std::map<LockKey, Json> states;
  for (const LockKey& key : keys) {
    states[key] = encode_distributed_lock(incarnation, key);
  }
  for (const LockWait& wait : incarnation.get_locks().list_waits()) {
    if (const auto state = states.find(make_key(wait.name)); state != states.end()) {
      state->second["waiters"].push_back({{"node_id", slot},
                                          {"mode", get_mode_name(wait.mode)},
                                          {"wait_ms", (now - wait.start_time) / 1ms}});
    }
  }
  for (const FileLockUse& use : incarnation.get_file_locks().list_uses()) {
    if (const auto state = states.find(make_key(use.target)); state != states.end()) {
      Json entry = encode_file_lock(use.lock, slot);
      if (use.wait_start_time) {
        entry["wait_ms"] = (now - *use.wait_start_time) / 1ms;
      }
      state->second[use.wait_start_time ? "waiters" : "holders"].push_back(std::move(entry));
    }
  }
  Json output = Json::array();
  for (const LockKey& key : keys) {
    output.push_back(states.at(key));
  }
  return output;
}

}  // namespace rollfs
