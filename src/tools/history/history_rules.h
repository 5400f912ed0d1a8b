// The rules that a history can violate, and the checks of the calls on one object.
#pragma once

#include <optional>
#include <set>
#include <span>

#include "tools/history/history_event.h"

namespace rollfs {

enum class HistoryRule : uint8_t {
  kLostSyncedWrite,
  kStaleRead,
  kResurrectedValue,
  kUnwrittenValue,
  kMissingName,
  kLostAppend,
  kDuplicateAppend,
  kReorderedAppend,
  kChangedLog,
  kWrongPosition,
  kStaleTime,
  kUnstableTime,
  kWrongLinkCount,
  kStalePermission,
  kChangedSealedFile,
  kConflictingLocks,
  kUnusableOrphan,
  kLeakedSpace,
  kUnexpectedError,
  kUnexplainedLoss,
  kTornRead,
  kCorruptRead,
  kStall,
  kIncompleteHistory,
};

struct HistoryRuleInfo {
  std::string_view name;
  std::string_view promise;
};

// Indexed by HistoryRule.
inline constexpr std::array<HistoryRuleInfo, 24> kHistoryRules = {{
    {.name = "lost_synced_write", .promise = "P1"},
    {.name = "stale_read", .promise = "P2"},
    {.name = "resurrected_value", .promise = "P2"},
    {.name = "unwritten_value", .promise = "P2"},
    {.name = "missing_name", .promise = "P2"},
    {.name = "lost_append", .promise = "P2"},
    {.name = "duplicate_append", .promise = "P2"},
    {.name = "reordered_append", .promise = "P2"},
    {.name = "changed_log", .promise = "P2"},
    {.name = "wrong_position", .promise = "P2"},
    {.name = "stale_time", .promise = "P2"},
    {.name = "unstable_time", .promise = "P2"},
    {.name = "wrong_link_count", .promise = "P2"},
    {.name = "stale_permission", .promise = "P2"},
    {.name = "changed_sealed_file", .promise = "P2"},
    {.name = "conflicting_locks", .promise = "P2"},
    {.name = "unusable_orphan", .promise = "P3"},
    {.name = "leaked_space", .promise = "P3"},
    {.name = "unexpected_error", .promise = "P5"},
    {.name = "unexplained_loss", .promise = "P5"},
    {.name = "torn_read", .promise = "P5"},
    {.name = "corrupt_read", .promise = "P5"},
    {.name = "stall", .promise = "P5"},
    {.name = "incomplete_history", .promise = "none"},
}};

// Counts every violation and keeps the first few of each rule.
class HistoryViolations {
 public:
  struct Example {
    HistoryRule rule;
    std::string description;
    std::vector<HistoryEvent> events;  // The offending event, then those that it contradicts.
  };

  void add(HistoryRule rule, std::string description, std::vector<HistoryEvent> events = {});

  [[nodiscard]] uint64_t get_count(HistoryRule rule) const {
    return counts_.at(static_cast<size_t>(rule));
  }
  [[nodiscard]] uint64_t get_total_count() const;
  [[nodiscard]] const std::vector<Example>& get_examples() const { return examples_; }

 private:
  std::array<uint64_t, kHistoryRules.size()> counts_{};
  std::vector<Example> examples_;
};

struct ObjectCheckContext {
  // One call precedes another only if it ended more than this before the other started.
  Duration clock_skew{};
  Duration file_time_resolution{};
  // Nodes whose record is cut short. They may have written values that no event shows.
  std::set<uint64_t> unfinished_nodes;
};

// These take all events of one object, in any order.
// Checks that writes and reads are linearizable. O(n log n), since each value is written once.
void check_register(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
                    HistoryViolations& violations);
// Checks that after a seal no write succeeds, and all reads return the same value.
void check_seal(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
                HistoryViolations& violations);
// Checks appends and reads against the final contents of the log.
void check_log(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
               HistoryViolations& violations);
// Checks that no exclusive lock overlaps another lock.
void check_file_locks(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
                      HistoryViolations& violations);
// Checks that the modification time reflects each change that has returned, and then stays.
void check_times(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
                 HistoryViolations& violations);
// Checks that the link count of a directory counts the subdirectories that can exist.
void check_link_counts(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
                       HistoryViolations& violations);
// Checks that each open is permitted or refused by a mode that can be current.
void check_permissions(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
                       HistoryViolations& violations);

// Checks that `status` shows a modification time from after the start of `change`.
void check_modification_time(const HistoryEvent& status, const HistoryEvent& change,
                             const ObjectCheckContext& context, HistoryViolations& violations);

}  // namespace rollfs
