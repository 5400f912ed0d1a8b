#include "tools/cluster/faults.h"

#include <algorithm>
#include <csignal>
#include <functional>

#include "disk/control_client.h"
#include "disk/open_device.h"
#include "membership/read_superblock.h"
#include "node/control/control_client.h"
#include "runtime/combinators.h"
#include "runtime/reactor.h"
#include "tools/cluster/polling.h"

namespace rollfs {
namespace {

constexpr Duration kDiskControlTimeout = 30s;
constexpr Duration kPauseTimeout = 10s;
constexpr Duration kRestartTimeout = 60s;

template <typename T = void>
Result<T> send_disk_request(const ClusterDirectory& cluster,
                            const std::invocable<DiskControlClient&> auto& request) {
  const std::string url = TRY(cluster.get_disk_url());
  const std::unique_ptr<Reactor> reactor = TRY(Reactor::create());
  const Environment environment = reactor->get_environment();
  DiskControlClient client(environment, url);
  const Result<T> result = reactor->run_for_result(
      run_with_timeout(environment.loop, kDiskControlTimeout, request(client)));
  return result ? result : add_context(result.error(), "cannot control the disk at " + url);
}

std::string get_disk_label(const ClusterDirectory& cluster, std::optional<NodeIndex> index) {
  return index ? cluster.get_node_name(*index) : "";
}

Task<Result<>> end_disk_faults(DiskControlClient& client, const ClusterDirectory& cluster) {
  const NodeIndexes indexes = cluster.get_node_indexes();
  std::vector<std::optional<NodeIndex>> targets(indexes.begin(), indexes.end());
  targets.emplace_back(std::nullopt);
  for (const std::optional<NodeIndex> target : targets) {
    const std::string label = get_disk_label(cluster, target);
    CO_TRY(co_await client.pause_commands({}, label));
    CO_TRY(co_await client.set_disk_lost(false, label));
    CO_TRY(co_await client.set_error_rate(0, label));
    // The stand-in of release 1.2.1 lacks this fault.
    if (Result<> result = co_await client.set_path_latency({}, label);
        !result && result.error().code != EOPNOTSUPP) {
      co_return result;
    }
  }
  // The stand-in of release 1.3.0 lacks these faults.
  const Result<> result = co_await client.clear_sector_faults();
  co_return result || result.error().code == EOPNOTSUPP ? Result<>() : result;
}

Task<Result<Superblock>> read_superblock_at(Environment environment, std::string url) {
  const std::unique_ptr<BlockDevice> disk =
      CO_TRY(co_await open_block_device(environment, url, {}));
  co_return co_await read_superblock(*disk);
}

Result<> set_peer_filter(const ClusterDirectory& cluster, NodeIndex index,
                         const TrafficFilter& filter) {
  const Result<> result = request_peer_filter(cluster.get_mountpoint(index), filter);
  return result ? result : add_context(result.error(), cluster.get_node_name(index));
}

struct PartitionSide {
  NodeIndexes indexes;
  std::vector<Address> addresses;
};

Result<> add_if_member(const ClusterDirectory& cluster, NodeIndex index, PartitionSide& side) {
  const nlohmann::json status = TRY(request_status(cluster.get_mountpoint(index)));
  if (status.at("address").is_string()) {
    Address address = TRY(parse_address(status.at("address").get<std::string>()));
    side.indexes.push_back(index);
    side.addresses.push_back(std::move(address));
  }
  return {};
}

}  // namespace

Result<> set_node_paused(const ClusterDirectory& cluster, NodeIndex index, bool is_paused) {
  const Service node = cluster.get_node(index);
  const ProcessTable processes = read_process_table();
  if (!node.is_running(processes)) {
    return make_error(ESRCH, "{} is not running", node.get_name());
  }
  node.send_signal(processes, is_paused ? SIGSTOP : SIGCONT);
  if (!wait_until([&] { return node.is_paused(read_process_table()) == is_paused; },
                  kPauseTimeout)) {
    return node.make_failure(ETIMEDOUT, is_paused ? "did not pause" : "did not resume");
  }
  return {};
}

Result<> crash_daemon(const ClusterDirectory& cluster, NodeIndex index) {
  const auto get_daemon_id = [&]() -> Result<pid_t> {
    return TRY(request_status_without_view(cluster.get_mountpoint(index))).at("pid").get<pid_t>();
  };
  const pid_t daemon = TRY(get_daemon_id());
  if (::kill(daemon, SIGKILL) != 0 && errno != ESRCH) {  // A live upgrade can have replaced it.
    return make_system_error("cannot kill the daemon of {} (pid {})", cluster.get_node_name(index),
                             daemon);
  }
  if (!wait_until([&] { return get_daemon_id().value_or(daemon) != daemon; }, kRestartTimeout)) {
    return cluster.get_node(index).make_failure(ETIMEDOUT, "did not restart its daemon");
  }
  return {};
}

Result<> set_node_isolated(const ClusterDirectory& cluster, NodeIndex index, bool is_isolated) {
  return set_peer_filter(cluster, index, is_isolated ? kBlockAllPeers : TrafficFilter{});
}

Result<> partition_network(const ClusterDirectory& cluster, const NodeIndexes& side,
                           bool is_one_way) {
  const ProcessTable processes = read_process_table();
  PartitionSide selected;
  PartitionSide others;
  for (const NodeIndex index : cluster.get_node_indexes()) {
    const Service node = cluster.get_node(index);
    if (node.is_running(processes) && !node.is_paused(processes)) {
      TRY(add_if_member(cluster, index, std::ranges::count(side, index) > 0 ? selected : others));
    }
  }
  if (selected.indexes.empty() || others.indexes.empty()) {
    return make_error(EINVAL,
                      "a partition needs a member on each side, but the sides have {} and {}",
                      selected.indexes.size(), others.indexes.size());
  }
  for (const NodeIndex index : selected.indexes) {
    TRY(set_peer_filter(
        cluster, index,
        {.blocks_outgoing = true, .blocks_incoming = !is_one_way, .peers = others.addresses}));
  }
  for (const NodeIndex index : others.indexes) {
    TRY(set_peer_filter(
        cluster, index,
        {.blocks_outgoing = !is_one_way, .blocks_incoming = true, .peers = selected.addresses}));
  }
  return {};
}

Result<> pause_disk(const ClusterDirectory& cluster, std::optional<NodeIndex> index,
                    Duration duration) {
  return send_disk_request(cluster, [&](DiskControlClient& client) {
    return client.pause_commands(duration, get_disk_label(cluster, index));
  });
}

Result<> set_disk_error_rate(const ClusterDirectory& cluster, std::optional<NodeIndex> index,
                             double error_rate) {
  return send_disk_request(cluster, [&](DiskControlClient& client) {
    return client.set_error_rate(error_rate, get_disk_label(cluster, index));
  });
}

Result<> set_disk_path_latency(const ClusterDirectory& cluster, std::optional<NodeIndex> index,
                               Duration latency) {
  return send_disk_request(cluster, [&](DiskControlClient& client) {
    return client.set_path_latency(latency, get_disk_label(cluster, index));
  });
}

Result<> set_disk_disconnected(const ClusterDirectory& cluster, NodeIndex index,
                               bool is_disconnected) {
  return send_disk_request(cluster, [&](DiskControlClient& client) {
    return client.set_disk_lost(is_disconnected, get_disk_label(cluster, index));
  });
}

Result<> power_cycle_disk(const ClusterDirectory& cluster) {
  return send_disk_request(cluster,
                           [](DiskControlClient& client) { return client.inject_power_loss(); });
}

Result<> hold_write(const ClusterDirectory& cluster, NodeIndex index, PathFailure failure,
                    uint64_t skip_count) {
  const uint64_t min_offset = Superblock{.sector_size = 512}.get_heartbeat_offset(kMaxSlotCount);
  return send_disk_request(cluster, [&](DiskControlClient& client) {
    return client.hold_write(failure, min_offset, skip_count, cluster.get_node_name(index));
  });
}

Result<uint64_t> release_writes(const ClusterDirectory& cluster) {
  return send_disk_request<uint64_t>(cluster, std::mem_fn(&DiskControlClient::release_writes));
}

Result<> add_unreadable_sector(const ClusterDirectory& cluster, uint64_t offset) {
  return send_disk_request(cluster, [offset](DiskControlClient& client) {
    return client.add_unreadable_sector(offset);
  });
}

Result<> drop_writes(const ClusterDirectory& cluster, uint64_t offset, uint64_t write_count) {
  return send_disk_request(
      cluster, [&](DiskControlClient& client) { return client.drop_writes(offset, write_count); });
}

Result<bool> tolerates_late_writes(const ClusterDirectory& cluster) {
  const std::string url = TRY(cluster.get_disk_url());
  const std::unique_ptr<Reactor> reactor = TRY(Reactor::create());
  const Superblock superblock =
      TRY(reactor->run_for_result(read_superblock_at(reactor->get_environment(), url)));
  return superblock.has_format_2;
}

Result<> grow_disk(ClusterDirectory& cluster, uint64_t size) {
  TRY(send_disk_request(cluster,
                        [size](DiskControlClient& client) { return client.grow_disk(size); }));
  ClusterConfiguration configuration = cluster.get_configuration();
  configuration.volume_size = size;
  return cluster.store_configuration(configuration);
}

Result<> set_disk_limits(const ClusterDirectory& cluster, PortLimits limits) {
  return send_disk_request(
      cluster, [limits](DiskControlClient& client) { return client.set_limits(limits); });
}

Result<DiskStatistics> get_disk_statistics(const ClusterDirectory& cluster) {
  return send_disk_request<DiskStatistics>(cluster,
                                           std::mem_fn(&DiskControlClient::get_statistics));
}

Result<> heal_cluster(const ClusterDirectory& cluster) {
  const NodeIndexes indexes = cluster.get_node_indexes();
  Result<> result = send_disk_request(
      cluster, [&](DiskControlClient& client) { return end_disk_faults(client, cluster); });
  const ProcessTable processes = read_process_table();
  for (const NodeIndex index : indexes) {
    const Service node = cluster.get_node(index);
    if (!node.is_running(processes)) {
      continue;
    }
    node.send_signal(processes, SIGCONT);
    // A node that is starting or exiting refuses the connection, and has no partition to end.
    Result<> reconnection = set_node_isolated(cluster, index, false);
    if (!reconnection && reconnection.error().code != ECONNREFUSED) {
      result = std::move(reconnection);
    }
  }
  return result;
}

}  // namespace rollfs
