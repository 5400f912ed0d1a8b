#include "node/history.h"

#include <array>

#include "base/checksum.h"
#include "format/view.h"
#include "sim/seeded_random.h"

namespace rollfs {

ByteSpan get_data_pool() {
  static const Bytes pool = [] {
    Bytes bytes(2 * Filesystem::kMaxTransferSize);
    SeededRandom(1).fill_bytes(bytes);
    return bytes;
  }();
  return pool;
}

bool Operation::is_read_only() const {
  using enum OperationKind;
  return (is_outcome_known && error_code != 0) || kind == kLookup || kind == kListEntry ||
         kind == kObserveUnlinked || kind == kRead || kind == kGetSize;
}

Duration Operation::get_effect_deadline() const {
  return response_time + (may_be_forwarded && !is_outcome_known ? Timeouts().lease : Duration{});
}

std::string Operation::to_string() const {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"lookup", "list_entry", "create", "open_or_create", "link", "unlink", "remove_directory",
       "rename", "observe_unlinked", "write", "append", "truncate", "change_range", "read",
       "get_size", "synchronize", "other"});
  std::string text =
      fmt::format("[{} us, {} us] incarnation {}: {}", invocation_time / 1us, response_time / 1us,
                  incarnation, kNames.at(static_cast<size_t>(kind)));
  if (key.directory != kNoFile) {
    text += fmt::format(" {:x}/{}", key.directory, key.name_index);
  }
  if (kind == OperationKind::kRename) {
    text += fmt::format(" to {:x}/{} mode {}", target_key.directory, target_key.name_index,
                        static_cast<int>(rename_mode));
  }
  if (token != kNoFile) {
    text += fmt::format(" file {:x}", token);
  }
  if (is_data_operation()) {
    text += fmt::format(" offset {} size {}", offset, size);
  }
  if (kind == OperationKind::kChangeRange) {
    text += fmt::format(" zeroes {} extends {}", zeroes_data, extends_file);
  }
  if (!is_outcome_known) {
    return text + " -> unknown";
  }
  if (error_code != 0) {
    return text + " -> " + Error{.code = error_code}.to_string();
  }
  return text + (is_data_operation()
                     ? fmt::format(" -> size {} checksum {:x}", result_size, result_checksum)
                     : fmt::format(" -> file {:x}", result_token));
}

Operation& OperationHistory::record_invocation(Operation operation) {
  operation.invocation_index = record_event();
  operation.invocation_time = simulator_.get_elapsed_time();
  return operations_.emplace_back(operation);
}

void OperationHistory::record_response(Operation& operation) {
  operation.response_index = record_event();
  operation.response_time = simulator_.get_elapsed_time();
}

void OperationHistory::record_observation(const Operation& first, Operation observation) {
  observation.spans_rejoin |= first.spans_rejoin;
  observation.is_outcome_known = true;
  observation.incarnation = first.incarnation;
  observation.invocation_index = first.invocation_index;
  observation.invocation_time = first.invocation_time;
  record_response(operations_.emplace_back(observation));
}

void OperationHistory::record_past_read(Operation read, Duration earliest_time,
                                        Duration latest_time) {
  read.invocation_time = earliest_time;
  read.response_time = latest_time;
  read.invocation_index =
      std::ranges::lower_bound(event_times_, earliest_time) - event_times_.begin();
  read.response_index = std::ranges::upper_bound(event_times_, latest_time) - event_times_.begin();
  operations_.push_back(read);
}

uint64_t OperationHistory::record_event() {
  event_times_.push_back(simulator_.get_elapsed_time());
  return event_times_.size();
}

uint32_t OperationHistory::compute_digest() const {
  uint32_t digest = 0;
  for (const Operation& operation : operations_) {
    digest = compute_checksum(as_bytes(operation.to_string()), digest);
  }
  return digest;
}

}  // namespace rollfs
