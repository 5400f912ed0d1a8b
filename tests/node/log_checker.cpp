#include "node/log_checker.h"

#include <algorithm>
#include <map>

#include "base/checksum.h"

namespace rollfs {
namespace {

// An append, or a read that reached the end, with the size of the file at that moment.
struct LogEvent {
  uint64_t file_size = 0;
  const Operation* operation = nullptr;
};

ByteSpan get_record(const Operation& append) {
  return get_data_pool().subspan(append.pool_offset, append.size);
}

Result<std::vector<LogEvent>> locate_appends(const std::deque<Operation>& operations, FileToken log,
                                             ByteSpan content) {
  std::map<std::string_view, const Operation*> unseen;
  for (const Operation& operation : operations) {
    if (operation.token == log && operation.kind == OperationKind::kAppend &&
        operation.error_code == 0) {
      CHECK(unseen.emplace(as_text(get_record(operation).first(kMinLogRecordSize)), &operation)
                .second);
    }
  }
  std::vector<LogEvent> events;
  for (std::string_view rest = as_text(content); !rest.empty();) {
    const uint64_t offset = content.size() - rest.size();
    const auto append = unseen.extract(rest.substr(0, kMinLogRecordSize));
    if (append.empty() || !rest.starts_with(as_text(get_record(*append.mapped())))) {
      return make_error(EILSEQ, "the record at offset {} is duplicated, torn or foreign", offset);
    }
    events.push_back({offset, append.mapped()});
    rest.remove_prefix(append.mapped()->size);
  }
  for (const auto& [prefix, append] : unseen) {
    if (append->is_outcome_known) {
      return make_error(EILSEQ, "lost {}", append->to_string());
    }
  }
  return events;
}

Result<> check_real_time_order(std::vector<LogEvent> events) {
  std::ranges::sort(events, {}, [](const LogEvent& event) {
    return std::tuple(event.file_size, event.operation->kind == OperationKind::kAppend,
                      event.operation->invocation_time);
  });
  const Operation* latest = nullptr;  // By invocation.
  for (const auto& [file_size, operation] : events) {
    if (latest != nullptr && operation->get_effect_deadline() < latest->invocation_time) {
      return make_error(EILSEQ, "{} took effect after {}", operation->to_string(),
                        latest->to_string());
    }
    if (latest == nullptr || operation->invocation_time > latest->invocation_time) {
      latest = operation;
    }
  }
  return {};
}

}  // namespace

Result<> check_log(const std::deque<Operation>& operations, FileToken log, ByteSpan content) {
  std::vector<LogEvent> events = TRY(locate_appends(operations, log, content));
  std::set<uint64_t> boundaries = {content.size()};
  for (const LogEvent& append : events) {
    boundaries.insert(append.file_size);
  }
  for (const Operation& read : operations) {
    if (read.token != log || read.kind != OperationKind::kRead || !read.has_succeeded()) {
      continue;
    }
    const uint64_t end = read.offset + read.result_size;
    const bool has_reached_end = read.result_size < read.size;
    if (end > content.size() || (has_reached_end && !boundaries.contains(end)) ||
        compute_checksum(content.subspan(read.offset, read.result_size)) != read.result_checksum) {
      return make_error(EILSEQ, "the final content contradicts {}", read.to_string());
    }
    if (has_reached_end) {
      events.push_back({end, &read});
    }
  }
  return check_real_time_order(std::move(events));
}

}  // namespace rollfs
