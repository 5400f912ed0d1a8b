#include "node/loaded_node.h"

#include <deque>

#include "base/probe.h"
#include "node/log_client.h"
#include "node/orphan_client.h"
#include "node/polling_client.h"
#include "node/random_client.h"
#include "node/snapshot_client.h"

namespace rollfs {
namespace {

constexpr IncarnationIndex kIncarnationsPerNode = 10'000;
constexpr IncarnationIndex kIncarnationsPerStart = 100;
constexpr Duration kRestartDelay = 1s;
// The longest time between two live upgrades of a node, during a burst of load and otherwise.
constexpr Duration kBusyUpgradeInterval = 150ms;
constexpr Duration kIdleUpgradeInterval = 60s;

}  // namespace

LoadedNode::LoadedNode(Workload& workload, SimulatedNode& node, size_t index, size_t client_count)
    : workload_(workload),
      node_(node),
      client_count_(client_count),
      is_first_node_(index == 0),
      first_incarnation_(static_cast<IncarnationIndex>(index) * kIncarnationsPerNode),
      tasks_(node.get_loop()) {}

size_t LoadedNode::get_node_index(IncarnationIndex incarnation) {
  return incarnation / kIncarnationsPerNode;
}

void LoadedNode::request_start() {
  if (is_down()) {
    should_idle_ = false;
    should_stop_ = false;
    tasks_.spawn(run_node());
  }
}

void LoadedNode::request_stop() {
  should_idle_ = true;
  should_stop_ = true;
  stop_requested_.notify_all();
}

void LoadedNode::kill() {
  tasks_.cancel_all();
  node_.kill();
}

Task<> LoadedNode::run_node() {
  while (!node_.is_running()) {
    if (const Result<> result = co_await node_.run_start(); !result) {
      record_error(result.error(), /*is_stop=*/false);
      co_await sleep_for(node_.get_loop(), kRestartDelay);
    }
  }
  first_incarnation_ += kIncarnationsPerStart;
  workload_.request_full_read();

  std::deque<RandomClient> clients;
  TaskScope client_tasks(node_.get_loop());
  for (size_t index = 0; index < client_count_; ++index) {
    client_tasks.spawn(
        clients.emplace_back(workload_, node_, first_incarnation_).run_operations(should_idle_));
  }
  client_tasks.spawn(poll_shared_file(workload_, node_, first_incarnation_,
                                      /*is_writer=*/is_first_node_, should_idle_));
  for (const FileToken log : kSharedLogs) {
    client_tasks.spawn(append_to_log(workload_, node_, first_incarnation_, log, should_idle_));
  }
  if (is_first_node_ && workload_.orphan_batch_size > 0) {
    client_tasks.spawn(create_orphan_batches(workload_, node_, should_idle_));
  }
  if (workload_.has_snapshots) {
    client_tasks.spawn(run_snapshot_client(workload_, node_, should_idle_));
  }
  if (workload_.has_upgrades) {
    client_tasks.spawn(run_upgrades());
  }
  co_await client_tasks.join();
  while (!should_stop_) {
    co_await stop_requested_.wait();
  }

  if (const Result<> result = co_await node_.run_stop(); !result) {
    record_error(result.error(), /*is_stop=*/true);
  }
}

// One successor in four fails after the state is saved.
Task<> LoadedNode::run_upgrades() {
  Random& random = node_.get_process().get_environment().random;
  const auto filter = [&random](SavedState& /*state*/) { return random.generate_below(4) != 0; };
  for (uint64_t burst_count = 0; !should_idle_;) {
    co_await sleep_for(node_.get_loop(),
                       Duration(random.generate_below(kBusyUpgradeInterval.count())));
    const bool is_busy = burst_count != workload_.get_remaining_burst();
    burst_count = workload_.get_remaining_burst();
    if (is_busy || random.generate_below(kIdleUpgradeInterval / kBusyUpgradeInterval) == 0) {
      const Result<> result = co_await node_.run_upgrade(filter);
      count_probe(result ? "upgrade.completed" : "upgrade.abandoned");
      if (!result && result.error().code == EBADMSG) {
        workload_.violations.push_back(result.error().to_string());
      }
    }
  }
}

void LoadedNode::record_error(const Error& error, bool is_stop) {
  const std::string context = fmt::format("{} of {}", is_stop ? "stop" : "start", node_.get_host());
  errors_.push_back(
      {add_context(error, context).value(), is_stop, workload_.simulator.get_elapsed_time()});
}

}  // namespace rollfs
