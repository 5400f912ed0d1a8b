// The checks of times, link counts and permissions. An observation does not identify the change
// that it saw.
#include <algorithm>
#include <map>
#include <ranges>

#include "tools/bench/call_errors.h"
#include "tools/history/history_rules.h"

namespace rollfs {
namespace {

bool is_change(const HistoryEvent& event) {
  return event.action == HistoryAction::kWrite || event.action == HistoryAction::kUnconfirmedWrite;
}

// Answers which changes can and must have taken effect before an observation.
class ChangeIndex {
 public:
  template <typename Predicate>
  ChangeIndex(std::span<const HistoryEvent> events, Predicate is_included, Duration clock_skew)
      : clock_skew_(clock_skew) {
    for (const HistoryEvent& event : events | std::views::filter(is_included)) {
      const bool is_certain = is_success(event, HistoryAction::kWrite);
      // The recovery of the node decides the outcome of any other change.
      started_.emplace_back(event.start_time, event.end_time + (is_certain ? 0s : kStallLimit));
      if (is_certain) {
        completed_.emplace_back(event.end_time, &event);
      }
    }
    std::ranges::sort(started_);
    for (size_t index = 1; index < started_.size(); ++index) {
      started_[index].second = std::max(started_[index].second, started_[index - 1].second);
    }
    std::ranges::sort(completed_, {}, &Completed::first);
    for (size_t index = 1; index < completed_.size(); ++index) {
      completed_[index].second = std::ranges::max(
          completed_[index].second, completed_[index - 1].second, {}, &HistoryEvent::start_time);
    }
  }

  // Of the changes that precede `observation`, returns the one that started last, or null.
  [[nodiscard]] const HistoryEvent* find_last_completed(const HistoryEvent& observation) const {
    const auto end = std::ranges::lower_bound(completed_, observation.start_time - clock_skew_, {},
                                              &Completed::first);
    return end == completed_.begin() ? nullptr : std::prev(end)->second;
  }

  // Returns when all changes had ended that started before the end of `observation`.
  [[nodiscard]] WallTime find_last_end_time(const HistoryEvent& observation) const {
    const auto end =
        std::ranges::upper_bound(started_, observation.end_time + clock_skew_, {}, &Started::first);
    return end == started_.begin() ? WallTime() : std::prev(end)->second + clock_skew_;
  }

 private:
  using Started = std::pair<WallTime, WallTime>;  // A start time, and the latest end up to it.
  using Completed = std::pair<WallTime, const HistoryEvent*>;  // An end time, and the last start.

  Duration clock_skew_;
  std::vector<Started> started_;
  std::vector<Completed> completed_;
};

// Counts the changes with one `argument` that can and must have taken effect before an observation.
class ChangeCounter {
 public:
  ChangeCounter(std::span<const HistoryEvent> events, uint64_t argument, Duration clock_skew) {
    for (const HistoryEvent& event : events) {
      if (is_change(event) && event.argument == argument) {
        start_times_.push_back(event.start_time - clock_skew);
        if (is_success(event, HistoryAction::kWrite)) {
          end_times_.push_back(event.end_time + clock_skew);
        }
      }
    }
    std::ranges::sort(start_times_);
    std::ranges::sort(end_times_);
  }

  [[nodiscard]] int64_t count_possible(const HistoryEvent& observation) const {
    return std::ranges::upper_bound(start_times_, observation.end_time) - start_times_.begin();
  }

  [[nodiscard]] int64_t count_certain(const HistoryEvent& observation) const {
    return std::ranges::lower_bound(end_times_, observation.start_time) - end_times_.begin();
  }

 private:
  std::vector<WallTime> start_times_;
  std::vector<WallTime> end_times_;
};

}  // namespace

void check_modification_time(const HistoryEvent& status, const HistoryEvent& change,
                             const ObjectCheckContext& context, HistoryViolations& violations) {
  const WallTime earliest_time =
      change.start_time - context.clock_skew - context.file_time_resolution;
  if (std::cmp_less(status.value, earliest_time.time_since_epoch().count())) {
    violations.add(HistoryRule::kStaleTime, "the modification time is older than the last change",
                   {status, change});
  }
}

void check_times(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
                 HistoryViolations& violations) {
  const ChangeIndex changes(events, is_change, context.clock_skew);
  // The first observation of each interval without a change, by the start of that interval.
  std::map<WallTime, const HistoryEvent*> first_statuses;
  for (const HistoryEvent& status : events) {
    if (!is_success(status, HistoryAction::kTimeStatus)) {
      continue;
    }
    if (const HistoryEvent* change = changes.find_last_completed(status)) {
      check_modification_time(status, *change, context, violations);
    }
    const WallTime last_end_time = changes.find_last_end_time(status);
    if (last_end_time < status.start_time && context.unfinished_nodes.empty()) {
      const HistoryEvent& first = *first_statuses.emplace(last_end_time, &status).first->second;
      if (first.value != status.value) {
        violations.add(HistoryRule::kUnstableTime,
                       "two modification times differ without a change between them",
                       {status, first});
      }
    }
  }
}

void check_link_counts(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
                       HistoryViolations& violations) {
  constexpr int64_t kEmptyLinkCount = 2;
  const auto has_directory_count = [](const HistoryEvent& event) {
    return is_success(event, HistoryAction::kTimeStatus) && event.argument >= kEmptyLinkCount;
  };
  // Files have one link, and so have the directories of some filesystems.
  if (!context.unfinished_nodes.empty() || std::ranges::none_of(events, has_directory_count)) {
    return;
  }
  const ChangeCounter additions(events, kAddedSubdirectory, context.clock_skew);
  const ChangeCounter removals(events, kRemovedSubdirectory, context.clock_skew);
  for (const HistoryEvent& status : events) {
    const int64_t count = static_cast<int64_t>(status.argument) - kEmptyLinkCount;
    if (is_success(status, HistoryAction::kTimeStatus) &&
        (count < 0 || count < additions.count_certain(status) - removals.count_possible(status) ||
         count > additions.count_possible(status) - removals.count_certain(status))) {
      violations.add(HistoryRule::kWrongLinkCount,
                     "the link count contradicts the calls of mkdir and rmdir", {status});
    }
  }
}

void check_permissions(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
                       HistoryViolations& violations) {
  if (!context.unfinished_nodes.empty()) {
    return;  // An unrecorded change can explain any result.
  }
  const auto index_changes = [&](uint64_t value) {
    return ChangeIndex(
        events, [&](const HistoryEvent& event) { return is_change(event) && event.value == value; },
        context.clock_skew);
  };
  const ChangeIndex revocations = index_changes(0);
  const ChangeIndex grants = index_changes(1);
  for (const HistoryEvent& access : events) {
    if (!is_success(access, HistoryAction::kAccess)) {
      continue;
    }
    const bool is_permitted = access.value != 0;
    const HistoryEvent* const opposite =
        (is_permitted ? revocations : grants).find_last_completed(access);
    if (opposite != nullptr &&
        (is_permitted ? grants : revocations).find_last_end_time(access) < opposite->start_time) {
      violations.add(HistoryRule::kStalePermission,
                     is_permitted ? "the open succeeded after the permission was revoked"
                                  : "the open was refused after the permission was granted",
                     {access, *opposite});
    }
  }
}

}  // namespace rollfs
