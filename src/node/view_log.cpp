#include "node/view_log.h"

#include <fmt/format.h>

#include "membership/eviction_policy.h"

namespace rollfs {
namespace {

std::string format_member(const View& view, NodeId id) {
  const Member* member = view.find_member(id);
  return member == nullptr ? fmt::format("node {}", id.slot)
                           : fmt::format("node {} ({})", id.slot, member->node_name);
}

std::string describe_cause(const View& previous, const View& next, NodeId victim) {
  const Member* member = previous.find_member(victim);
  if (const EvictionRecord* record =
          member == nullptr ? nullptr : next.find_eviction(member->node_name)) {
    return "the cause is " + explain_eviction_cause(record->cause, next.timeouts);
  }
  return fmt::format("the log of coordinator {} has the cause",
                     format_member(next, next.coordinator));
}

}  // namespace

std::vector<std::string> describe_view_changes(const View& previous, const View& next) {
  std::vector<std::string> messages;
  for (const PendingRecovery& recovery : next.recoveries) {
    if (previous.find_recovery(recovery.id) == nullptr) {
      messages.push_back(fmt::format(
          "{} was evicted, and keeps its locks until its log is replayed; {}",
          format_member(previous, recovery.id), describe_cause(previous, next, recovery.id)));
    }
  }
  for (const PendingRecovery& recovery : previous.recoveries) {
    if (next.find_recovery(recovery.id) == nullptr) {
      messages.push_back(
          fmt::format("node {} is recovered, and its locks are free", recovery.id.slot));
    }
  }
  if (next.coordinator != previous.coordinator && !next.members.empty()) {
    messages.push_back(fmt::format("{} is the coordinator", format_member(next, next.coordinator)));
  }
  return messages;
}

}  // namespace rollfs
