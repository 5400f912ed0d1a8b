#include "tools/history/history_event.h"

#include <algorithm>
#include <fstream>
#include <ranges>

#include "base/parse.h"
#include "tools/bench/bench_random.h"

namespace rollfs {
namespace {

constexpr std::string_view kHeaderPrefix = "rollfs-history 1 ";
// Leaves room for arithmetic on times.
constexpr WallTime kMaximumTime{Duration::max() / 2};

// Consumes the space-separated fields of a line.
class FieldParser {
 public:
  explicit FieldParser(std::string_view line) : remaining_(line) {}

  template <typename T>
  T parse_number() {
    const std::optional<T> value = parse_integer<T>(take_field());
    has_failed_ |= !value;
    return value.value_or(0);
  }

  template <typename Enum, size_t NameCount>
  Enum parse_name(const std::array<std::string_view, NameCount>& names) {
    const auto name = std::ranges::find(names, take_field());
    has_failed_ |= name == names.end();
    return static_cast<Enum>(name - names.begin());
  }

  [[nodiscard]] bool is_complete() const { return !has_failed_ && remaining_.empty(); }

 private:
  std::string_view take_field() {
    const std::string_view field = remaining_.substr(0, remaining_.find(' '));
    remaining_.remove_prefix(std::min(field.size() + 1, remaining_.size()));
    return field;
  }

  std::string_view remaining_;
  bool has_failed_ = false;
};

std::optional<HistoryEvent> parse_event(std::string_view line) {
  FieldParser parser(line);
  const HistoryEvent event{.node = parser.parse_number<uint32_t>(),
                           .workload = parser.parse_name<HistoryWorkload>(kHistoryWorkloadNames),
                           .action = parser.parse_name<HistoryAction>(kHistoryActionNames),
                           .error_code = parser.parse_number<uint16_t>(),
                           .object = parser.parse_number<uint64_t>(),
                           .value = parser.parse_number<uint64_t>(),
                           .argument = parser.parse_number<uint64_t>(),
                           .start_time = WallTime(Duration(parser.parse_number<int64_t>())),
                           .end_time = WallTime(Duration(parser.parse_number<int64_t>()))};
  const bool is_valid =
      parser.is_complete() && event.node < kMaximumHistoryNodeCount &&
      (event.action != HistoryAction::kStart || event.argument <= kMaximumHistoryNodeCount) &&
      WallTime() <= event.start_time && event.start_time <= event.end_time &&
      event.end_time <= kMaximumTime;
  return is_valid ? std::optional(event) : std::nullopt;
}

Result<> read_history_file(const std::filesystem::path& path, History& history) {
  std::ifstream stream(path);
  if (!stream) {
    return make_system_error("cannot open {}", path.string());
  }
  std::string line;
  if (!std::getline(stream, line) || !line.starts_with(kHeaderPrefix)) {
    return make_error(EINVAL, "{} does not start with \"{}\"", path.string(), kHeaderPrefix);
  }
  const std::string tree_name = line.substr(kHeaderPrefix.size());
  if (!history.tree_name.empty() && tree_name != history.tree_name) {
    return make_error(EINVAL, "{} records the run {}, expected {}", path.string(), tree_name,
                      history.tree_name);
  }
  history.tree_name = tree_name;
  for (size_t line_number = 2; std::getline(stream, line) && !stream.eof(); ++line_number) {
    const std::optional<HistoryEvent> event = parse_event(line);
    if (!event) {
      return make_error(EINVAL, "{}:{}: invalid event: {:.200}", path.string(), line_number, line);
    }
    history.events.push_back(*event);
  }
  if (stream.bad()) {
    return make_system_error("cannot read {}", path.string());
  }
  return {};
}

}  // namespace

uint64_t extend_log_digest(uint64_t digest, uint64_t value) { return derive_key(digest, value); }

Result<std::set<HistoryWorkload>> parse_history_workloads(std::string_view text) {
  std::set<HistoryWorkload> workloads;
  for (const auto part : std::views::split(text, ',')) {
    const std::string_view name(part.begin(), part.end());
    const auto* const match = std::ranges::find(kHistoryWorkloadNames, name);
    if (match == kHistoryWorkloadNames.end()) {
      return make_error(EINVAL, "unknown workload \"{}\"", name);
    }
    workloads.insert(static_cast<HistoryWorkload>(match - kHistoryWorkloadNames.begin()));
  }
  return workloads;
}

std::string format_history_header(std::string_view tree_name) {
  return fmt::format("{}{}", kHeaderPrefix, tree_name);
}

std::string format_history_event(const HistoryEvent& event) {
  return fmt::format("{} {} {} {} {} {} {} {} {}", event.node, get_name(event.workload),
                     get_name(event.action), event.error_code, event.object, event.value,
                     event.argument, event.start_time.time_since_epoch().count(),
                     event.end_time.time_since_epoch().count());
}

Result<History> read_history_files(const std::vector<std::filesystem::path>& paths) {
  History history;
  for (const std::filesystem::path& path : paths) {
    TRY(read_history_file(path, history));
  }
  return history;
}

}  // namespace rollfs
