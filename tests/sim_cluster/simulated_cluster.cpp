#include "sim_cluster/simulated_cluster.h"

#include <algorithm>

#include "base/log.h"
#include "node/admin/format_conversion.h"
#include "node/admin/format_volume.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kEvictionTimeout = 120s;

bool is_listed(const View& view, NodeId id) {
  return view.find_member(id) != nullptr || view.find_recovery(id) != nullptr;
}

}  // namespace

SimulatedCluster::SimulatedCluster(const SimulatedClusterOptions& options)
    : simulator_(Simulator::create(options.seed)),
      disk_(*simulator_, options.disk),
      tool_process_(simulator_->add_process("tools")) {
  const auto device = disk_.open_device(tool_process_);
  const Result<Superblock> superblock =
      simulator_->run_task(tool_process_, format_volume(tool_process_.get_environment(), *device,
                                                        {.has_acls = options.has_acls,
                                                         .max_protocol = options.initial_protocol,
                                                         .format = options.format}));
  if (!superblock) {
    log_error("cannot format the simulated disk: {}", superblock.error().to_string());
  }
  CHECK(superblock);
  superblock_ = *superblock;
  for (size_t index = 0; index < options.node_count; ++index) {
    nodes_.push_back(std::make_unique<SimulatedNode>(
        *simulator_, fmt::format("node{}", index), disk_.get_url(),
        NodeOptions{.mount = options.mount, .locks = options.locks}));
    nodes_.back()->get_mount_options() = options.frontend;
  }
  if (!superblock_.has_format_2) {
    CHECK(simulator_->run_task(
        tool_process_, convert_volume(tool_process_.get_environment(),
                                      {.open_disk = make_disk_opener(
                                           tool_process_.get_environment(), disk_.get_url())})));
    superblock_ = decode_superblock(disk_.read_image(0, kSuperblockSize)).value();
  }
}

SimulatedCluster::~SimulatedCluster() = default;

Result<> SimulatedCluster::start_all_nodes() {
  for (const auto& node : nodes_) {
    if (node->is_running()) {
      continue;
    }
    if (const Result<> result = node->start(); !result) {
      return add_context(result.error(), "start of " + node->get_host());
    }
  }
  return {};
}

Result<> SimulatedCluster::stop_all_nodes() {
  for (const auto& node : nodes_) {
    if (!node->is_running()) {
      continue;
    }
    if (const Result<> result = node->stop(); !result) {
      return add_context(result.error(), "stop of " + node->get_host());
    }
  }
  return {};
}

void SimulatedCluster::kill_all_nodes() {
  for (const auto& node : nodes_) {
    node->kill();
  }
}

void SimulatedCluster::set_node_isolated(size_t index, bool is_isolated) {
  for (size_t peer = 0; peer < nodes_.size(); ++peer) {
    if (peer != index) {
      set_links_blocked({index}, {peer}, is_isolated);
      set_links_blocked({peer}, {index}, is_isolated);
    }
  }
}

void SimulatedCluster::set_links_blocked(const std::vector<size_t>& sources,
                                         const std::vector<size_t>& targets, bool is_blocked) {
  for (const size_t source : sources) {
    for (const size_t target : targets) {
      simulator_->set_link_blocked(get_node(source).get_host(), get_node(target).get_host(),
                                   is_blocked);
    }
  }
}

Result<> SimulatedCluster::fence_node(size_t index) {
  SimulatedNode& victim = get_node(index);
  const std::optional<NodeId> id = victim.get_status().id;
  if (!id) {
    return make_error(EINVAL, "{} is not a member", victim.get_host());
  }
  victim.set_paused(true);
  const auto has_seen_eviction = [&](const auto& node) {
    const auto view = node->get_status().view;
    return view && view->epoch > id->incarnation && !is_listed(*view, *id);
  };
  if (!wait_until([&] { return std::ranges::any_of(nodes_, has_seen_eviction); },
                  kEvictionTimeout)) {
    return make_error(ETIMEDOUT, "{} was not evicted", victim.get_host());
  }
  return {};
}

bool SimulatedCluster::is_stable() const {
  const auto running_count =
      static_cast<size_t>(std::ranges::count_if(nodes_, &SimulatedNode::is_running));
  std::optional<uint64_t> epoch;
  return std::ranges::all_of(nodes_, [&](const auto& node) {
    if (!node->is_running()) {
      return true;
    }
    const NodeStatus status = node->get_status();
    if (status.state != NodeState::kServing || status.remaining_lease <= 0s) {
      return false;
    }
    epoch = epoch.value_or(status.view->epoch);
    return status.view->epoch == epoch && status.view->members.size() == running_count &&
           status.view->recoveries.empty();
  });
}

Result<> SimulatedCluster::wait_until_stable(Duration timeout) {
  if (!wait_until([this] { return is_stable(); }, timeout)) {
    return make_error(ETIMEDOUT, "the cluster did not become stable in {} s", timeout / 1s);
  }
  return {};
}

bool SimulatedCluster::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = simulator_->get_elapsed_time() + timeout;
  while (!condition()) {
    if (simulator_->get_elapsed_time() >= deadline) {
      return false;
    }
    advance_clock(kPollInterval);
  }
  return true;
}

Result<FsckReport> SimulatedCluster::check_volume() {
  const auto device = disk_.open_device(tool_process_);
  return simulator_->run_task(tool_process_,
                              rollfs::check_volume(tool_process_.get_environment(), *device));
}

Result<> SimulatedCluster::run_fsck() {
  TRY(stop_all_nodes());
  const FsckReport report = TRY(check_volume());
  if (!report.is_clean()) {
    return make_error(kErrorCorrupt, "{}", report.to_string());
  }
  return {};
}

}  // namespace rollfs
