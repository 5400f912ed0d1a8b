#include "node/history_checker.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <map>

#include "base/log.h"
#include "base/probe.h"
#include "node/file_model.h"
#include "node/namespace_model.h"

namespace rollfs {
namespace {

constexpr size_t kMaxStateCount = 20'000;  // For one response.

using enum OperationKind;

constexpr size_t kShownOperationCount = 60;
constexpr size_t kShownStateCount = 4;

// Tracks every state that some order of the operations so far can have produced. An operation is
// linearized as late as possible: when it, or one that it must precede, returns.
template <typename Model>
class LinearizationSearch {
 public:
  explicit LinearizationSearch(std::vector<Operation> operations)
      : operations_(std::move(operations)) {
    std::ranges::sort(operations_, {}, &Operation::response_index);
  }

  Result<> run() {
    std::multimap<uint64_t, size_t> invocations;
    for (size_t index = 0; index < operations_.size(); ++index) {
      invocations.emplace(operations_[index].invocation_index, index);
    }
    std::set<Configuration> configurations = {{}};
    for (size_t index = 0; index < operations_.size(); ++index) {
      const auto invoked_end = invocations.upper_bound(operations_[index].response_index);
      std::for_each(invocations.begin(), invoked_end,
                    [&](const auto& invocation) { pending_.insert(invocation.second); });
      invocations.erase(invocations.begin(), invoked_end);

      std::set<Configuration> successors = TRY(process_response(configurations, index));
      if (successors.empty()) {
        return describe_violation(configurations, index);
      }
      configurations = std::move(successors);
      pending_.erase(index);
    }
    return {};
  }

 private:
  struct Configuration {
    boost::container::flat_set<size_t> linearized;  // Pending operations that have taken effect.
    Model state;

    std::weak_ordering operator<=>(const Configuration&) const = default;
  };

  Result<std::set<Configuration>> process_response(const std::set<Configuration>& configurations,
                                                   size_t returning) {
    std::set<Configuration> results;
    std::set<Configuration> visited;
    std::vector<Configuration> stack(configurations.begin(), configurations.end());
    while (!stack.empty()) {
      Configuration current = std::move(stack.back());
      stack.pop_back();
      linearize_matching_reads(current);
      if (current.linearized.erase(returning) > 0) {
        results.insert(std::move(current));
        continue;
      }
      if (!visited.insert(current).second) {
        continue;
      }
      if (visited.size() > kMaxStateCount) {
        return make_error(E2BIG, "{} states and {} pending operations allow too many orders at {}",
                          configurations.size(), pending_.size(),
                          operations_[returning].to_string());
      }
      if (!operations_[returning].is_outcome_known) {
        results.insert(current);
      }
      for (const size_t index : pending_) {
        if (!current.linearized.contains(index)) {
          push_successor(current, index, stack);
        }
      }
    }
    return results;
  }

  // Postponing a read that already matches gains nothing, and would multiply the orders.
  void linearize_matching_reads(Configuration& configuration) const {
    for (const size_t index : pending_) {
      if (operations_[index].is_read_only() && !configuration.linearized.contains(index)) {
        Model state = configuration.state;
        if (state.apply_operation(operations_[index]) && state == configuration.state) {
          configuration.linearized.insert(index);
        }
      }
    }
  }

  void push_successor(Configuration successor, size_t index,
                      std::vector<Configuration>& stack) const {
    successor.linearized.insert(index);
    if (successor.state.apply_operation(operations_[index])) {
      stack.push_back(std::move(successor));
    }
  }

  [[nodiscard]] Failure describe_violation(const std::set<Configuration>& configurations,
                                           size_t failed) const {
    std::string text = "no order explains " + operations_[failed].to_string() + "\nafter\n";
    for (size_t index = failed - std::min(failed, kShownOperationCount); index < failed; ++index) {
      text += fmt::format("  {}\n", operations_[index].to_string());
    }
    text += "concurrently with\n";
    for (const size_t index : pending_) {
      text += index == failed ? "" : fmt::format("  {}\n", operations_[index].to_string());
    }
    text += fmt::format("in any of {} states, such as\n", configurations.size());
    size_t shown_count = 0;
    for (const Configuration& configuration : configurations) {
      if (++shown_count <= kShownStateCount) {
        text += fmt::format("  {}\n", configuration.state.to_string());
      }
    }
    return make_error(EILSEQ, "{}", text);
  }

  std::vector<Operation> operations_;  // In the order of their responses.
  boost::container::flat_set<size_t> pending_;
};

bool is_modeled(const Operation& operation) {
  return operation.kind < kSynchronize && operation.error_code != ENOSPC &&
         operation.error_code != EOPNOTSUPP &&
         std::ranges::count(kSharedLogs, operation.token) == 0 &&
         (operation.is_outcome_known || !operation.is_read_only());
}

// Makes `operation` concurrent with every operation that starts by its effect deadline.
void postpone_response(Operation& operation, const OperationHistory& history) {
  for (const Operation& other : history.get_operations()) {
    if (other.invocation_time <= operation.get_effect_deadline()) {
      operation.response_index = std::max(operation.response_index, other.invocation_index);
    }
  }
}

template <typename Model>
Result<> check_objects(std::map<uint32_t, std::vector<Operation>> objects,
                       std::string_view subject) {
  for (auto& [object, operations] : objects) {
    const Result<> result = LinearizationSearch<Model>(std::move(operations)).run();
    if (!result && result.error().code == E2BIG) {
      count_probe("history.object_undecided");
      log_warning("{} {:x} is undecided: {}", subject, object, result.error().to_string());
    } else if (!result) {
      return add_context(result.error(), fmt::format("{} {:x}", subject, object));
    }
  }
  return {};
}

}  // namespace

Result<> check_history(const OperationHistory& history) {
  std::map<uint32_t, std::vector<Operation>> partitions;
  std::map<uint32_t, std::vector<Operation>> files;
  for (Operation operation : history.get_operations()) {
    CHECK(operation.response_index != Operation::kPending);
    if (is_modeled(operation)) {
      if (operation.get_effect_deadline() > operation.response_time) {
        postpone_response(operation, history);
      }
      (operation.is_data_operation() ? files[operation.token] : partitions[operation.partition])
          .push_back(operation);
    }
  }
  TRY(check_objects<NamespaceModel>(std::move(partitions), "partition"));
  return check_objects<FileModel>(std::move(files), "file");
}

}  // namespace rollfs
