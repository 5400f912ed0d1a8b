#include "monitor/cluster_freeze.h"

#include <thread>

#include "monitor/cluster_query.h"
#include "node/control/inspection_protocol.h"

namespace rollfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kMinFreezeTimeout = 1s;
constexpr Duration kPollInterval = 20ms;

Result<> check_members_are_thawed(const std::filesystem::path& mountpoint) {
  ClusterQuery cluster = TRY(ClusterQuery::create(mountpoint));
  const auto answers = TRY(cluster.query_all_members({{"name", kFreezeStateQuery}}));
  for (const auto& [slot, answer] : answers) {
    if (const auto remaining_ms = answer.at("remaining_ms").get<int64_t>(); remaining_ms > 0) {
      return make_error(EBUSY, "node {} is already frozen, for another {} ms", slot, remaining_ms);
    }
  }
  return {};
}

// The last round lists the members after the coordinator is frozen, and later ones follow that.
Result<size_t> freeze_members(const std::filesystem::path& mountpoint, const std::string& job,
                              Duration timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  std::string names;
  for (Duration remaining = timeout; remaining > 0s; remaining = deadline - Clock::now()) {
    ClusterQuery cluster = TRY(ClusterQuery::create(mountpoint));
    const auto answers = TRY(cluster.query_all_members(
        {{"name", kFreezeQuery}, {"job", job}, {"timeout_ms", remaining / 1ms}}));
    names = cluster.format_members_without(answers, "is_frozen");
    if (names.empty()) {
      return answers.size();
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return make_error(ETIMEDOUT, "these nodes have not written their changes within {} ms: {}",
                    timeout / 1ms, names);
}

Result<> thaw_members(const std::filesystem::path& mountpoint, const std::string& job) {
  ClusterQuery cluster = TRY(ClusterQuery::create(mountpoint));
  const auto answers = TRY(cluster.query_all_members({{"name", kThawQuery}, {"job", job}}));
  for (const auto& [slot, answer] : answers) {
    if (answer.contains("was_superseded")) {
      return make_error(
          ESTALE, "the freeze of job '{}' has ended, and another job has frozen the volume since",
          job);
    }
  }
  if (const std::string names = cluster.format_members_without(answers, "is_frozen");
      !names.empty()) {
    return make_error(ETIME, "these nodes were not frozen, or their freeze had timed out: {}",
                      names);
  }
  for (const auto& [slot, answer] : answers) {
    if (answer.value("has_passed_stores", false)) {
      return make_error(EIO, "node {} has written stores to a shared mapping during the freeze",
                        slot);
    }
    if (answer.value("was_interrupted", false)) {  // Release 1.2.0 lacks the field.
      return make_error(
          ETIME, "node {} reports that, since the previous thaw, a freeze was interrupted", slot);
    }
  }
  return {};
}

}  // namespace

Result<size_t> freeze_cluster(const std::filesystem::path& mountpoint, const std::string& job,
                              Duration timeout) {
  if (timeout < kMinFreezeTimeout || timeout > kMaxFreezeTimeout) {
    return make_error(EINVAL, "--timeout must be between {}s and {}s", kMinFreezeTimeout / 1s,
                      kMaxFreezeTimeout / 1s);
  }
  if (const Result<> result = check_members_are_thawed(mountpoint); !result) {
    return add_context(result.error(), "cannot freeze the volume");
  }
  const Result<size_t> member_count = freeze_members(mountpoint, job, timeout);
  if (!member_count) {
    std::ignore = thaw_cluster(mountpoint, job);
    return add_context(member_count.error(), "cannot freeze the volume");
  }
  return *member_count;
}

Result<> thaw_cluster(const std::filesystem::path& mountpoint, const std::string& job) {
  Result<> result = thaw_members(mountpoint, job);
  // A node may have joined meanwhile, and have found the coordinator still frozen.
  if (result || result.error().code != ESTALE) {
    std::ignore = thaw_members(mountpoint, job);
  }
  return result;
}

}  // namespace rollfs
