#include "membership/stall_detector.h"

#include <algorithm>
#include <set>

namespace rollfs {
namespace {

// More members with a local stall than this, and than one in kMembersPerStall, show an overload.
constexpr size_t kMaxLocalStallCount = 2;
constexpr size_t kMembersPerStall = 20;

using Reports = StallDetector::Reports;
using NodesByKey = std::map<WaitKey, std::vector<NodeId>>;
using KeyList = std::vector<WaitKey> StallReport::*;

NodesByKey index_by_key(const Reports& reports, KeyList keys) {
  NodesByKey nodes;
  for (const auto& [id, report] : reports) {
    for (const WaitKey key : report.*keys) {
      nodes[key].push_back(id);
    }
  }
  return nodes;
}

struct Closure {
  std::set<NodeId> nodes;
  std::set<WaitKey> keys;
};

// Follows the `keys` of `start` to their `successors`, and so on.
Closure compute_closure(const Reports& reports, NodeId start, KeyList keys,
                        const NodesByKey& successors) {
  Closure closure;
  for (std::vector<NodeId> stack{start}; !stack.empty();) {
    const StallReport& report = reports.at(stack.back());
    stack.pop_back();
    for (const WaitKey key : report.*keys) {
      if (closure.keys.insert(key).second && successors.contains(key)) {
        std::ranges::copy_if(successors.at(key), std::back_inserter(stack),
                             [&](NodeId id) { return closure.nodes.insert(id).second; });
      }
    }
  }
  return closure;
}

// Finds members that all wait for each other and for nothing else. Locks are acquired in order, so
// the holder of the last one that they await is not waiting for another.
std::optional<NodeId> find_deadlock_victim(const Reports& reports) {
  const NodesByKey blockers = index_by_key(reports, &StallReport::blocked_keys);
  const NodesByKey waiters = index_by_key(reports, &StallReport::awaited_keys);
  std::set<NodeId> excluded_nodes;
  for (const auto& [id, report] : reports) {
    if (excluded_nodes.contains(id)) {
      continue;
    }
    const Closure awaited = compute_closure(reports, id, &StallReport::awaited_keys, blockers);
    const Closure waiting = compute_closure(reports, id, &StallReport::blocked_keys, waiters);
    if (awaited.nodes.size() > 1 && std::ranges::includes(waiting.nodes, awaited.nodes) &&
        std::ranges::all_of(awaited.keys, [&](WaitKey key) { return blockers.contains(key); })) {
      return blockers.at(*awaited.keys.rbegin()).front();
    }
    excluded_nodes.insert(waiting.nodes.begin(), waiting.nodes.end());
  }
  return std::nullopt;
}

}  // namespace

std::optional<StallDetector::Verdict> StallDetector::detect_stalls(const Reports& reports,
                                                                   size_t member_count,
                                                                   bool is_disturbed,
                                                                   TimePoint now) {
  const std::optional<NodeId> victim = is_disturbed ? std::nullopt : find_deadlock_victim(reports);
  if (std::exchange(deadlock_victim_, victim) != victim) {
    deadlock_start_time_ = now;
  }
  const auto get_local_stall = [](const auto& entry) { return entry.second.local_stall; };
  const size_t local_stall_count = std::ranges::count_if(
      reports, [](Duration stall) { return stall >= StallReport::kMinAge; }, get_local_stall);
  std::erase_if(eviction_times_, [&](TimePoint time) { return now - time >= kEvictionWindow; });
  const size_t max_victim_count = std::max(kMaxLocalStallCount, member_count / kMembersPerStall);
  if (reports.empty() || is_disturbed || eviction_times_.size() >= max_victim_count ||
      local_stall_count > max_victim_count) {
    return std::nullopt;
  }
  if (const auto longest = std::ranges::max_element(reports, {}, get_local_stall);
      longest->second.local_stall >= kStuckTimeout) {
    return Verdict{longest->first, EvictionCause::kStuck};
  }
  if (victim && now - deadlock_start_time_ >= kDeadlockTimeout) {
    return Verdict{*victim, EvictionCause::kDeadlock};
  }
  return std::nullopt;
}

}  // namespace rollfs
