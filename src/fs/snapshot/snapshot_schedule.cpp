#include "fs/snapshot/snapshot_schedule.h"

#include <fmt/chrono.h>

#include <ranges>

namespace rollfs {
namespace {

struct Period {
  std::string_view prefix;
  std::string_view time_format;
  uint16_t SnapshotSchedule::* count;
};

constexpr auto kPeriods =
    std::to_array<Period>({{"hourly-", "{:%F-%H}", &SnapshotSchedule::hourly_count},
                           {"daily-", "{:%F}", &SnapshotSchedule::daily_count},
                           {"weekly-", "{:%G-W%V}", &SnapshotSchedule::weekly_count}});

}  // namespace

Result<> check_schedule(const SnapshotSchedule& schedule) {
  // A snapshot is destroyed only after its successor has been created.
  if (const size_t count = schedule.hourly_count + schedule.daily_count + schedule.weekly_count;
      count >= kMaxSnapshotCount) {
    return make_error(EINVAL, "a schedule can keep at most {} snapshots, not {}",
                      kMaxSnapshotCount - 1, count);
  }
  return {};
}

std::vector<std::string> list_due_snapshots(const SnapshotTable& table, Timestamp now) {
  std::vector<std::string> names;
  for (const Period& period : kPeriods) {
    std::string name(period.prefix);
    name += fmt::format(fmt::runtime(period.time_format), fmt::gmtime(now.seconds));
    if (table.schedule.*period.count > 0 && table.find_by_name(name) == nullptr) {
      names.push_back(std::move(name));
    }
  }
  return names;
}

std::vector<std::string> list_expired_snapshots(const SnapshotTable& table) {
  std::vector<std::string> names;
  for (const Period& period : kPeriods) {
    const size_t max_count = table.schedule.*period.count;
    size_t count = 0;
    for (const SnapshotEntry& entry : std::views::reverse(table.entries)) {
      count +=
          entry.is_complete && entry.is_scheduled && entry.name.starts_with(period.prefix) ? 1 : 0;
      if (max_count > 0 && count > max_count) {
        names.push_back(entry.name);
        --count;
      }
    }
  }
  return names;
}

}  // namespace rollfs
