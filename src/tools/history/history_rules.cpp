#include "tools/history/history_rules.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <numeric>

namespace rollfs {
namespace {

constexpr uint64_t kExamplesPerRule = 10;

bool is_preceding(const HistoryEvent& first, const HistoryEvent& second,
                  const ObjectCheckContext& context) {
  return first.end_time + context.clock_skew < second.start_time;
}

// The writes of one object by value.
class WriteIndex {
 public:
  WriteIndex(std::span<const HistoryEvent> events, const ObjectCheckContext& context)
      : context_(context) {
    for (const HistoryEvent& event : events) {
      if (event.action == HistoryAction::kWrite ||
          event.action == HistoryAction::kUnconfirmedWrite) {
        writes_[event.value] = &event;
      } else if (is_success(event, HistoryAction::kSync)) {
        syncs_[event.value] = &event;
      }
    }
  }

  // Returns the write whose `value` the event `observation` saw. Reports a violation and returns
  // null if no such write had started by then.
  const HistoryEvent* find_source(uint64_t value, const HistoryEvent& observation,
                                  HistoryViolations& violations) {
    if (!writes_.contains(value) && context_.unfinished_nodes.contains(get_writer_node(value))) {
      writes_[value] = &unrecorded_writes_.emplace_back(
          HistoryEvent{.node = static_cast<uint32_t>(get_writer_node(value)),
                       .workload = observation.workload,
                       .action = HistoryAction::kWrite,
                       .error_code = ENODATA,
                       .object = observation.object,
                       .value = value});
    }
    const auto write = writes_.find(value);
    if (write == writes_.end() || is_preceding(observation, *write->second, context_)) {
      violations.add(HistoryRule::kUnwrittenValue,
                     fmt::format("no write of value {} had started", value), {observation});
      return nullptr;
    }
    return write->second;
  }

  // Returns the rule that `observation` violates by not reflecting the write of `value`.
  [[nodiscard]] HistoryRule classify_loss(uint64_t value, const HistoryEvent& observation,
                                          HistoryRule unsynced_rule) const {
    const auto sync = syncs_.find(value);
    return sync != syncs_.end() && is_preceding(*sync->second, observation, context_)
               ? HistoryRule::kLostSyncedWrite
               : unsynced_rule;
  }

 private:
  const ObjectCheckContext& context_;
  boost::unordered_flat_map<uint64_t, const HistoryEvent*> writes_;
  boost::unordered_flat_map<uint64_t, const HistoryEvent*> syncs_;
  std::deque<HistoryEvent> unrecorded_writes_;
};

// A value of a register, with the calls that bound the time during which it was current. This is
// the zone of Gibbons and Korach: a history is linearizable unless, for two values, a call of each
// precedes a call of the other.
struct RegisterValue {
  const HistoryEvent* first_ended = nullptr;   // A failed write has no end.
  const HistoryEvent* last_started = nullptr;  // The write, until reads are added.
};

using RegisterValues = boost::unordered_flat_map<uint64_t, RegisterValue>;

// Calls `report` for each read of a value that had been replaced before the read started, with the
// replacing value, and removes those reads from `reads`.
template <typename Report>
void remove_outdated_reads(std::vector<const HistoryEvent*>& reads, const RegisterValues& values,
                           const ObjectCheckContext& context, Report report) {
  std::vector<RegisterValue> by_end;
  for (const auto& [value, bounds] : values) {
    if (bounds.first_ended != nullptr) {
      by_end.push_back(bounds);
    }
  }
  std::ranges::sort(by_end, {}, [](const RegisterValue& value) {
    return std::pair(value.first_ended->end_time, value.first_ended->value);
  });
  const auto get_start = [](const RegisterValue* value) {
    return value != nullptr ? value->last_started->start_time : WallTime::min();
  };
  // The two values with the latest call among those that were current before the read started.
  // Two, because the latest may be the value of the read itself.
  const RegisterValue* latest = nullptr;
  const RegisterValue* second_latest = nullptr;
  auto next = by_end.cbegin();
  std::vector<const HistoryEvent*> remaining_reads;
  for (const HistoryEvent* read : reads) {
    for (; next != by_end.end() && is_preceding(*next->first_ended, *read, context); ++next) {
      if (get_start(&*next) > get_start(latest)) {
        second_latest = std::exchange(latest, &*next);
      } else if (get_start(&*next) > get_start(second_latest)) {
        second_latest = &*next;
      }
    }
    const RegisterValue* const other =
        latest != nullptr && latest->first_ended->value == read->value ? second_latest : latest;
    const RegisterValue& own = values.at(read->value);
    if (other != nullptr && is_preceding(*own.first_ended, *other->last_started, context)) {
      report(*read, own, *other);
    } else {
      remaining_reads.push_back(read);
    }
  }
  reads = std::move(remaining_reads);
}

// The final contents of a log.
struct FinalLog {
  std::vector<const HistoryEvent*> entries;
  std::vector<uint64_t> digests = {0};  // Of each prefix, by record count.
  boost::unordered_flat_map<uint64_t, uint64_t> index_by_value;
};

FinalLog collect_final_log(std::span<const HistoryEvent> events, HistoryViolations& violations) {
  FinalLog log;
  for (const HistoryEvent& event : events) {
    if (event.action == HistoryAction::kLogEntry) {
      log.entries.push_back(&event);
    }
  }
  std::ranges::sort(log.entries, {}, &HistoryEvent::argument);
  for (size_t index = 0; index < log.entries.size(); ++index) {
    const HistoryEvent& entry = *log.entries[index];
    log.digests.push_back(extend_log_digest(log.digests.back(), entry.value));
    if (const auto [first, is_new] = log.index_by_value.emplace(entry.value, index); !is_new) {
      violations.add(HistoryRule::kDuplicateAppend, "the log holds one record twice",
                     {entry, *log.entries[first->second]});
    }
  }
  return log;
}

// A call that proves that the log had at least `length` records when it ended.
struct LengthWitness {
  const HistoryEvent* event = nullptr;
  uint64_t length = 0;
};

// Checks that the length of the log never decreases from one call to a later one.
void check_log_order(std::vector<LengthWitness> by_start, const FinalLog& log,
                     const WriteIndex& writes, const ObjectCheckContext& context,
                     HistoryViolations& violations) {
  std::vector<LengthWitness> by_end = by_start;
  std::erase_if(by_end, [](const LengthWitness& call) { return call.event->error_code != 0; });
  std::ranges::sort(by_end, {}, [](const LengthWitness& call) { return call.event->end_time; });
  std::ranges::sort(by_start, {}, [](const LengthWitness& call) { return call.event->start_time; });
  LengthWitness longest_of_any_call;
  LengthWitness longest_of_appends;
  auto next = by_end.cbegin();
  for (const auto& [event, length] : by_start) {
    for (; next != by_end.end() && is_preceding(*next->event, *event, context); ++next) {
      longest_of_any_call =
          std::ranges::max(longest_of_any_call, *next, {}, &LengthWitness::length);
      if (next->event->action == HistoryAction::kWrite) {
        longest_of_appends =
            std::ranges::max(longest_of_appends, *next, {}, &LengthWitness::length);
      }
    }
    // A transfer from the page cache is not atomic against an append that has not returned.
    const bool is_transfer =
        event->workload == HistoryWorkload::kGrowth && event->action == HistoryAction::kRead;
    const LengthWitness& longest = is_transfer ? longest_of_appends : longest_of_any_call;
    if (event->action == HistoryAction::kWrite && length <= longest.length) {
      violations.add(HistoryRule::kReorderedAppend,
                     fmt::format("the append is record {}, but the log had {} records before it",
                                 length - 1, longest.length),
                     {*event, *longest.event});
    } else if (length < longest.length) {
      violations.add(writes.classify_loss(log.entries[longest.length - 1]->value, *event,
                                          HistoryRule::kStaleRead),
                     fmt::format("the read found {} records, but the log had {} before it", length,
                                 longest.length),
                     {*event, *longest.event});
    }
  }
}

void check_append_position(const HistoryEvent& position, const FinalLog& log,
                           HistoryViolations& violations) {
  const auto entry = log.index_by_value.find(position.value);
  if (entry != log.index_by_value.end() && entry->second + 1 != position.argument) {
    violations.add(HistoryRule::kWrongPosition,
                   fmt::format("the append is record {}, but left the position after {} records",
                               entry->second, position.argument),
                   {position});
  }
}

}  // namespace

void HistoryViolations::add(HistoryRule rule, std::string description,
                            std::vector<HistoryEvent> events) {
  if (++counts_.at(static_cast<size_t>(rule)) <= kExamplesPerRule) {
    examples_.push_back(
        {.rule = rule, .description = std::move(description), .events = std::move(events)});
  }
}

uint64_t HistoryViolations::get_total_count() const {
  return std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
}

void check_register(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
                    HistoryViolations& violations) {
  WriteIndex writes(events, context);
  RegisterValues values;
  std::vector<const HistoryEvent*> reads;
  for (const HistoryEvent& event : events) {
    const HistoryEvent* write = nullptr;
    if (is_success(event, HistoryAction::kWrite)) {
      write = &event;
    } else if (is_success(event, HistoryAction::kRead)) {
      write = writes.find_source(event.value, event, violations);
    }
    if (write == nullptr) {
      continue;
    }
    RegisterValue& value = values[event.value];
    value.last_started = write;
    if (value.first_ended == nullptr || event.end_time < value.first_ended->end_time) {
      value.first_ended = &event;
    }
    if (write != &event) {
      reads.push_back(&event);
    }
  }
  std::ranges::sort(reads, {}, &HistoryEvent::start_time);

  // The first pass orders values by their writes alone, so it blames exactly the wrong reads.
  remove_outdated_reads(
      reads, values, context,
      [&](const HistoryEvent& read, const RegisterValue& own, const RegisterValue& other) {
        violations.add(
            writes.classify_loss(other.first_ended->value, read, HistoryRule::kStaleRead),
            "the read returned a value that a later write had replaced",
            {read, *own.first_ended, *other.first_ended});
      });

  // The second pass also orders concurrent and failed writes, by the reads that saw them.
  for (const HistoryEvent* read : reads) {
    const HistoryEvent*& last_started = values.at(read->value).last_started;
    last_started = read->start_time > last_started->start_time ? read : last_started;
  }
  remove_outdated_reads(
      reads, values, context,
      [&](const HistoryEvent& read, const RegisterValue& own, const RegisterValue& other) {
        violations.add(HistoryRule::kResurrectedValue,
                       "each of two values was current after the other",
                       {read, *own.first_ended, *other.first_ended, *other.last_started});
      });
}

void check_seal(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
                HistoryViolations& violations) {
  const HistoryEvent* seal = nullptr;
  for (const HistoryEvent& event : events) {
    if (is_success(event, HistoryAction::kSeal) &&
        (seal == nullptr || event.end_time < seal->end_time)) {
      seal = &event;
    }
  }
  const HistoryEvent* first_read = nullptr;
  for (const HistoryEvent& event : events) {
    if (seal == nullptr || !is_preceding(*seal, event, context)) {
      continue;
    }
    if (is_success(event, HistoryAction::kWrite)) {
      violations.add(HistoryRule::kChangedSealedFile, "a write succeeded after the seal",
                     {event, *seal});
    } else if (is_success(event, HistoryAction::kRead) && first_read == nullptr) {
      first_read = &event;
    } else if (is_success(event, HistoryAction::kRead) && event.value != first_read->value) {
      violations.add(HistoryRule::kChangedSealedFile, "two reads after the seal differ",
                     {event, *first_read, *seal});
    }
  }
}

void check_log(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
               HistoryViolations& violations) {
  WriteIndex writes(events, context);
  const FinalLog log = collect_final_log(events, violations);
  std::vector<LengthWitness> witnesses;
  std::vector<const HistoryEvent*> appends_by_length(log.digests.size());
  for (size_t index = 0; index < log.entries.size(); ++index) {
    const HistoryEvent& entry = *log.entries[index];
    if (const HistoryEvent* write = writes.find_source(entry.value, entry, violations)) {
      witnesses.push_back({.event = write, .length = index + 1});
      appends_by_length[index + 1] = write;
    }
  }
  const HistoryEvent end_of_run{.start_time = WallTime::max()};
  for (const HistoryEvent& event : events) {
    if (is_success(event, HistoryAction::kWrite) && !log.index_by_value.contains(event.value)) {
      violations.add(writes.classify_loss(event.value, end_of_run, HistoryRule::kLostAppend),
                     "the final log lacks an acknowledged record", {event});
    } else if (is_success(event, HistoryAction::kRead)) {
      if (event.argument < log.digests.size() && log.digests[event.argument] == event.value) {
        witnesses.push_back({.event = &event, .length = event.argument});
      } else {
        violations.add(HistoryRule::kChangedLog,
                       "the records that the read found are not a prefix of the final log",
                       {event});
      }
    } else if (is_success(event, HistoryAction::kAppendPosition)) {
      check_append_position(event, log, violations);
    } else if (is_success(event, HistoryAction::kLogStatus) ||
               is_success(event, HistoryAction::kLogSize)) {
      if (event.argument > log.entries.size()) {
        violations.add(HistoryRule::kChangedLog, "the size exceeds that of the final log", {event});
      } else if (const HistoryEvent* last_append = appends_by_length[event.argument];
                 last_append != nullptr && event.action == HistoryAction::kLogStatus) {
        check_modification_time(event, *last_append, context, violations);
      }
      witnesses.push_back(
          {.event = &event, .length = std::min(event.argument, log.entries.size())});
    }
  }
  check_log_order(std::move(witnesses), log, writes, context, violations);
}

void check_file_locks(std::span<const HistoryEvent> events, const ObjectCheckContext& context,
                      HistoryViolations& violations) {
  std::vector<HistoryEvent> locks;
  std::ranges::copy_if(events, std::back_inserter(locks), [](const HistoryEvent& event) {
    return event.action == HistoryAction::kSharedLock ||
           event.action == HistoryAction::kExclusiveLock;
  });
  std::ranges::sort(locks, {}, &HistoryEvent::start_time);
  // Those that end last among the locks that started earlier.
  HistoryEvent last_lock;
  HistoryEvent last_exclusive_lock;
  for (const HistoryEvent& lock : locks) {
    const bool is_exclusive = lock.action == HistoryAction::kExclusiveLock;
    const HistoryEvent& other = is_exclusive ? last_lock : last_exclusive_lock;
    if (lock.start_time + context.clock_skew < std::min(lock.end_time, other.end_time)) {
      violations.add(HistoryRule::kConflictingLocks, "two nodes held conflicting file locks",
                     {lock, other});
    }
    last_lock = std::ranges::max(last_lock, lock, {}, &HistoryEvent::end_time);
    if (is_exclusive) {
      last_exclusive_lock =
          std::ranges::max(last_exclusive_lock, lock, {}, &HistoryEvent::end_time);
    }
  }
}

}  // namespace rollfs
