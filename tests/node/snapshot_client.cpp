#include "node/snapshot_client.h"

#include "base/probe.h"
#include "base/scope_exit.h"
#include "node/snapshot_walker.h"
#include "sim_cluster/snapshot_calls.h"

namespace rollfs {
namespace {

constexpr size_t kMaxKeptSnapshotCount = 5;

Random& get_random(SimulatedNode& node) { return node.get_process().get_environment().random; }

bool is_fault_error(const Workload& workload, int code) {
  return workload.has_faults &&
         (std::set{EBUSY, ETIMEDOUT, ESHUTDOWN, kErrorFenced, kErrorInterrupted}.contains(code) ||
          (code == EIO && workload.may_have_disk_errors));
}

// Narrows the interval of the call to the instant that the snapshot states, within the clock drift.
Task<Result<>> create_and_record(Workload& workload, SimulatedNode& node) {
  const std::string name = fmt::format("s{}", workload.snapshots.size());
  RecordedSnapshot& snapshot = workload.snapshots[name];
  snapshot.earliest_time = workload.simulator.get_elapsed_time();
  const ScopeExit end_call([&] {
    snapshot.latest_time = std::min(snapshot.latest_time, workload.simulator.get_elapsed_time());
  });
  const Result<SnapshotCreation> creation = co_await create_snapshot(node, name);
  if (!creation) {
    const bool is_full = creation.error().code == ENOSPC && workload.may_run_out_of_space;
    co_return is_full ? Result<>() : add_context(creation.error(), "create " + name);
  }
  count_probe("workload.snapshot_created");
  snapshot.is_confirmed = true;
  const Timestamp time = creation->entry.creation_time;
  const Duration age = node.get_loop().get_wall_time().time_since_epoch() -
                       (std::chrono::seconds(time.seconds) + Duration(time.nanoseconds));
  const Duration instant =
      workload.simulator.get_elapsed_time() - age + workload.snapshot_time_error;
  snapshot.earliest_time = instant - (age / 100) - 1us;
  snapshot.latest_time = instant + (age / 100) + 1us;
  co_return {};
}

Task<Result<>> verify_snapshot(Workload& workload, SimulatedNode& node, std::string name) {
  RecordedSnapshot& snapshot = workload.snapshots.at(name);
  const Result<SnapshotContent> content = co_await walk_snapshot(workload, node.get_mount(), name);
  if (!content) {
    const int code = content.error().code;
    const bool is_destroyed = snapshot.may_be_destroyed && (code == ESTALE || code == ENOENT);
    co_return is_destroyed ? Result<>() : add_context(content.error(), "read " + name);
  }
  count_probe("workload.snapshot_verified");
  if (snapshot.description.empty()) {
    snapshot.description = content->description;
    snapshot.reads = content->reads;
  }
  const auto [first, later] = std::ranges::mismatch(snapshot.description, content->description);
  if (snapshot.description != content->description) {
    co_return make_error(EILSEQ, "snapshot {} has changed from '{}' to '{}'", name,
                         first == snapshot.description.end() ? "" : *first,
                         later == content->description.end() ? "" : *later);
  }
  co_return {};
}

Task<Result<>> destroy_and_record(Workload& workload, SimulatedNode& node, std::string name) {
  RecordedSnapshot& snapshot = workload.snapshots.at(name);
  snapshot.may_be_destroyed = true;
  const Result<> result = co_await destroy_snapshot(node, name);
  if (!result && result.error().code != ENOENT) {  // Another client may have been faster.
    co_return add_context(result.error(), "destroy " + name);
  }
  count_probe("workload.snapshot_destroyed");
  snapshot.is_destroyed = true;
  co_return {};
}

// Fails if the table contradicts a call that has returned earlier.
Task<Result<std::vector<std::string>>> list_and_check(Workload& workload, SimulatedNode& node) {
  std::map<std::string, bool> expected_presence;
  for (const auto& [name, snapshot] : workload.snapshots) {
    if (snapshot.is_confirmed || snapshot.is_destroyed) {
      expected_presence[name] = !snapshot.is_destroyed;
    }
  }
  const std::vector<std::string> names = CO_TRY(co_await list_snapshot_names(node.get_mount()));
  for (const auto& [name, is_expected] : expected_presence) {
    const bool is_listed = std::ranges::count(names, name) > 0;
    if (is_listed ? !is_expected : !workload.snapshots.at(name).may_be_destroyed) {
      co_return make_error(EILSEQ, "snapshot {} is {}", name, is_listed ? "listed again" : "lost");
    }
  }
  co_return names;
}

Task<Result<>> run_snapshot_operation(Workload& workload, SimulatedNode& node) {
  const std::vector<std::string> names = CO_TRY(co_await list_and_check(workload, node));
  Random& random = get_random(node);
  if (names.size() <= random.generate_below(kMaxKeptSnapshotCount)) {
    co_return co_await create_and_record(workload, node);
  }
  const std::string& name = names[random.generate_below(names.size())];
  CO_TRY(co_await verify_snapshot(workload, node, name));
  co_return random.generate_below(3) > 0 ? co_await destroy_and_record(workload, node, name)
                                         : Result<>();
}

}  // namespace

Task<> run_snapshot_client(Workload& workload, SimulatedNode& node, const bool& should_stop) {
  EventLoop& loop = node.get_loop();
  while (!should_stop) {
    // Most snapshots fall into a burst, where the faults start too.
    const bool is_due = get_random(node).generate_below(20) == 0;
    if (!co_await workload.wait_for_burst(loop.get_time() + 1s) && !is_due) {
      continue;
    }
    do {
      co_await sleep_for(loop, Duration(get_random(node).generate_below(Duration(60ms).count())));
      co_await node.get_mount().wait_until_attached();
      const Result<> result = co_await run_snapshot_operation(workload, node);
      if (!result && !is_fault_error(workload, result.error().code)) {
        workload.report_violation(fmt::format("at {} us on {}: {}",
                                              workload.simulator.get_elapsed_time() / 1us,
                                              node.get_host(), result.error().to_string()));
      }
    } while (!should_stop && workload.get_remaining_burst() > 0 &&
             get_random(node).generate_below(3) > 0);
  }
}

Task<Result<>> verify_and_destroy_snapshots(Workload& workload, SimulatedNode& node) {
  std::vector<std::string> names = CO_TRY(co_await list_and_check(workload, node));
  while (!names.empty()) {
    for (const std::string& name : names) {
      CO_TRY(co_await verify_snapshot(workload, node, name));
    }
    std::swap(names[get_random(node).generate_below(names.size())], names.back());
    CO_TRY(co_await destroy_and_record(workload, node, names.back()));
    CO_TRY(co_await wait_for_snapshot_cleanup(node));
    names.pop_back();
  }
  // Also removes a snapshot that a failed creator has left incomplete.
  CO_TRY(co_await create_and_record(workload, node));
  names = CO_TRY(co_await list_and_check(workload, node));
  for (const std::string& name : names) {
    CO_TRY(co_await destroy_and_record(workload, node, name));
  }
  CO_TRY(co_await wait_for_snapshot_cleanup(node));
  const DeadListIndex index = CO_TRY(co_await read_dead_lists(node));
  if (!index.lists.empty()) {
    co_return make_error(EILSEQ, "{} dead lists outlive the last snapshot", index.lists.size());
  }
  co_return {};
}

}  // namespace rollfs
