#include "monitor/lock_listing.h"

#include <fmt/format.h>

#include <set>

#include "dlm/lock_mode.h"
#include "monitor/text_format.h"
#include "node/control/inspection_protocol.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

// Keeps the answer of a master within one message when each lock has hundreds of holders.
constexpr size_t kKeysPerQuery = 100;
constexpr size_t kMaxPrintedHolderCount = 8;

// An unknown mode conflicts with every other.
LockMode get_mode(const Json& entry) {
  const auto* name = std::ranges::find(kLockModeNames, entry.at("mode").get<std::string>());
  return name == kLockModeNames.end() ? LockMode::kExclusive
                                      : static_cast<LockMode>(name - kLockModeNames.begin());
}

// Takes the keys of the members in turn, so that a truncation keeps the longest waits of each.
Result<std::vector<LockKey>> collect_keys(ClusterQuery& cluster, bool is_blocked_only) {
  const ClusterQuery::Answers answers =
      cluster.query_members({{"name", kLockKeysQuery}, {"includes_held", false}});
  std::vector<LockKey> keys;
  for (size_t index = 0; index <= kMaxInspectionItemCount; ++index) {
    for (const auto& [slot, answer] : answers) {
      if (index < answer.size()) {
        keys.push_back(answer.at(index));
      }
    }
  }
  if (!is_blocked_only) {
    const Json held =
        TRY(cluster.query_local_node({{"name", kLockKeysQuery}, {"includes_held", true}}));
    keys.insert(keys.end(), held.begin(), held.end());
  }
  std::set<LockKey> seen_keys;
  std::erase_if(keys, [&](const LockKey& key) { return !seen_keys.insert(key).second; });
  return keys;
}

Json add_node_description(const ClusterQuery& cluster, Json entry) {
  entry.update(cluster.describe_node(entry.at("node_id")));
  return entry;
}

// A distributed lock has one holder entry per node, which both that node and the master report.
void merge_state(const ClusterQuery& cluster, const Json& state, Json& lock) {
  for (const char* key : {"type", "inode", "path"}) {
    if (state.contains(key) && (lock[key].is_null() || format_cell(lock[key]).starts_with("..."))) {
      lock[key] = state.at(key);
    }
  }
  for (const Json& holder : state.at("holders")) {
    if (holder.contains("owner") || std::ranges::none_of(lock["holders"], [&](const Json& other) {
          return other.at("node_id") == holder.at("node_id");
        })) {
      lock["holders"].push_back(add_node_description(cluster, holder));
    }
  }
  for (const Json& waiter : state.at("waiters")) {
    lock["waiters"].push_back(add_node_description(cluster, waiter));
  }
  for (const Json& slot : state.at("unreported_node_ids")) {
    lock["unreported_nodes"].push_back(cluster.describe_node(slot));
  }
}

void add_blockers(Json& lock) {
  for (Json& waiter : lock["waiters"]) {
    Json blockers = Json::array();
    std::ranges::copy_if(lock["holders"], std::back_inserter(blockers),
                         [&](const Json& holder) { return is_blocking(holder, waiter); });
    waiter["blocked_by"] = std::move(blockers);
  }
}

int64_t get_longest_wait(const Json& lock) {
  int64_t longest_wait = -1;
  for (const Json& waiter : lock.at("waiters")) {
    longest_wait = std::max(longest_wait, waiter.at("wait_ms").get<int64_t>());
  }
  return longest_wait;
}

// Lists the nodes that are not healthy members first, since they are the likely cause of a wait.
std::string format_holders(const Json& holders) {
  std::vector<Json> entries(holders.begin(), holders.end());
  std::ranges::sort(entries, {}, [](const Json& entry) {
    return std::pair(entry.at("state") == "member", entry.at("node_id").get<int>());
  });
  std::vector<std::string> items;
  for (const Json& entry : entries) {
    if (items.size() == kMaxPrintedHolderCount) {
      items.push_back(fmt::format("{} more", entries.size() - kMaxPrintedHolderCount));
      break;
    }
    items.push_back(format_node(entry) + " " + entry.value("mode", "unreported"));
  }
  return items.empty() ? "-" : fmt::format("{}", fmt::join(items, ", "));
}

}  // namespace

bool is_blocking(const Json& holder, const Json& waiter) {
  if (are_compatible(get_mode(holder), get_mode(waiter))) {
    return false;
  }
  const bool is_same_node = holder.at("node_id") == waiter.at("node_id");
  if (!holder.contains("owner")) {
    // A node that already has the mode waits for its own calls; otherwise for other nodes.
    return !is_same_node || is_covering(get_mode(holder), get_mode(waiter));
  }
  return !(is_same_node && holder.at("owner") == waiter.at("owner")) &&
         holder.at("first_byte") <= waiter.at("last_byte") &&
         waiter.at("first_byte") <= holder.at("last_byte");
}

Result<Json> list_locks(ClusterQuery& cluster, bool is_blocked_only) {
  std::vector<LockKey> keys = TRY(collect_keys(cluster, is_blocked_only));
  const bool is_truncated = keys.size() > kMaxInspectionItemCount;
  keys.resize(std::min(keys.size(), kMaxInspectionItemCount));

  std::vector<Json> locks;
  for (size_t first = 0; first < keys.size(); first += kKeysPerQuery) {
    const auto batch = std::span(keys).subspan(first, std::min(kKeysPerQuery, keys.size() - first));
    const auto answers = cluster.query_members({{"name", kLockStatesQuery}, {"keys", batch}});
    for (size_t index = 0; index < batch.size(); ++index) {
      Json lock = {{"number", batch[index].second},
                   {"holders", Json::array()},
                   {"waiters", Json::array()},
                   {"unreported_nodes", Json::array()},
                   {"inode", nullptr},
                   {"path", nullptr}};
      for (const auto& [slot, states] : answers) {
        merge_state(cluster, states.at(index), lock);
      }
      // A wait can have ended since the first query.
      if (!lock["waiters"].empty() || (!is_blocked_only && !lock["holders"].empty())) {
        add_blockers(lock);
        locks.push_back(std::move(lock));
      }
    }
  }
  std::ranges::sort(locks, std::greater(), get_longest_wait);
  return Json{{"locks", locks},
              {"is_truncated", is_truncated},
              {"unanswered_nodes", cluster.list_unanswered_nodes()}};
}

std::string format_lock_listing(const Json& listing) {
  std::vector<TableRow> rows = {{"LOCK", "WAITER", "WAIT", "HOLDERS", "PATH"}};
  for (const Json& lock : listing.at("locks")) {
    const std::string name = format_cell(lock.at("type")) + ":" + lock.at("number").dump();
    const std::string path = format_cell(lock.at("path"));
    if (lock.at("waiters").empty()) {
      rows.push_back({name, "-", "-", format_holders(lock.at("holders")), path});
    }
    for (const Json& waiter : lock.at("waiters")) {
      Json blockers = lock.at("unreported_nodes");
      std::ranges::copy(waiter.at("blocked_by"), std::back_inserter(blockers));
      rows.push_back({name, format_holders(Json::array({waiter})), format_age(waiter.at("wait_ms")),
                      format_holders(blockers), path});
    }
  }
  return format_table(rows) + format_omissions(listing);
}

}  // namespace rollfs
