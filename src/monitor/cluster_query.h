// Sends the queries of node/control/inspection_protocol.h to all members, through the local daemon.
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>

#include "base/node_id.h"
#include "base/result.h"

namespace rollfs {

// One survey of the cluster. A member that fails a query is not asked again, so a member that hangs
// costs one timeout.
class ClusterQuery {
 public:
  using Answers = std::map<SlotIndex, nlohmann::json>;

  // Fails if the daemon of `mountpoint` does not answer or is not a member.
  static Result<ClusterQuery> create(std::filesystem::path mountpoint);

  Answers query_members(const nlohmann::json& query);
  // Fails with EAGAIN, naming a member and its error, unless all of them answer.
  Result<Answers> query_all_members(const nlohmann::json& query);
  // Returns the names of the members whose answer has `key` false, as text. Empty without any.
  [[nodiscard]] std::string format_members_without(const Answers& answers, const char* key) const;
  Result<nlohmann::json> query_member(SlotIndex slot, const nlohmann::json& query) const;
  Result<nlohmann::json> query_local_node(const nlohmann::json& query) const;

  // Returns node_id, name and state (member, suspect, evicted or unknown) of the node in `slot`.
  [[nodiscard]] nlohmann::json describe_node(SlotIndex slot) const;
  // Returns the description of each member that has failed a query, with an `error`.
  [[nodiscard]] nlohmann::json list_unanswered_nodes() const;
  // Returns the names of the nodes that have been members and are not now.
  [[nodiscard]] std::vector<std::string> list_absent_nodes() const;

 private:
  ClusterQuery() = default;

  std::filesystem::path mountpoint_;
  SlotIndex local_slot_ = 0;
  std::map<SlotIndex, nlohmann::json> members_;
  std::vector<SlotIndex> evicted_slots_;
  std::map<SlotIndex, std::string> errors_;
};

// Sends `query` to the daemon of `mountpoint` only, which need not be a member.
Result<nlohmann::json> query_daemon(const std::filesystem::path& mountpoint,
                                    const nlohmann::json& query);

}  // namespace rollfs
