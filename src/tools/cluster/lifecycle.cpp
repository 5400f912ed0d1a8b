#include "tools/cluster/lifecycle.h"

#include <csignal>

#include "base/log.h"
#include "base/parallel.h"
#include "base/parse.h"
#include "node/mount_options.h"
#include "rpc/protocol_version.h"
#include "tools/cluster/faults.h"
#include "tools/cluster/fuse_mounts.h"
#include "tools/disk_server/file_image.h"

namespace rollfs {
namespace {

constexpr uint64_t kDefaultVolumeSize = 200 * kTiB;
// A join or a leave may have to wait for several evictions of up to 30 s each.
constexpr Duration kStartTimeout = 120s;
constexpr Duration kStopTimeout = 60s;
constexpr Duration kKillTimeout = 30s;
constexpr size_t kUnmountThreadCount = 32;
// Precedes the error with which a rollfs command exits.
constexpr std::string_view kFailurePrefix = "rollfs: ";

void warn_on_failure(const Result<>& result) {
  if (!result) {
    log_warning("{}", result.error().to_string());
  }
}

std::string format_duration(Duration duration) { return fmt::format("{}us", duration / 1us); }

std::string join_mount_options(const std::string& first, const std::string& second) {
  return second.empty() ? first : first + "," + second;
}

std::string get_running_executable() { return std::filesystem::read_symlink("/proc/self/exe"); }

// The result does not depend on the working directory.
std::string resolve_binary(const std::string& binary, const std::string& default_binary) {
  return binary.empty() ? default_binary : std::filesystem::absolute(binary).string();
}

void signal_services(std::span<const Service> services, int signal) {
  const ProcessTable processes = read_process_table();
  for (const Service& service : services) {
    service.send_signal(processes, signal);
  }
}

Result<> check_stopped(const ClusterDirectory& cluster, const NodeIndexes& indexes) {
  const ProcessTable processes = read_process_table();
  for (const Service& node : cluster.get_nodes(indexes)) {
    if (node.is_running(processes)) {
      return make_error(EBUSY, "{} of the cluster in {} is running; stop it first", node.get_name(),
                        cluster.get_path().string());
    }
  }
  return {};
}

// Attempts every node, and returns the last error. An unmount waits for a grace period of the
// kernel and evicts every cached inode, so several run at once.
Result<> unmount_nodes(const ClusterDirectory& cluster, const NodeIndexes& indexes) {
  const FuseMountTable mounts = TRY(read_fuse_mount_table());
  std::vector<Result<>> removals(indexes.size());
  run_on_threads(indexes.size(), kUnmountThreadCount, [&](size_t position) {
    if (const auto mount = mounts.find(cluster.get_mountpoint(indexes[position]));
        mount != mounts.end()) {
      removals[position] =
          remove_fuse_mount(mount->first, mount->second, cluster.get_log_path("umount"));
    }
  });
  Result<> result;
  for (Result<>& removal : removals) {
    if (!removal) {
      result = std::move(removal);
    }
  }
  return result;
}

// Returns the URL of the disk.
Result<std::string> start_disk(const ClusterDirectory& cluster, const std::string& binary,
                               Duration latency) {
  std::vector<Service> ports = cluster.get_disk_ports();
  for (size_t index = 0; index < ports.size(); ++index) {
    const std::filesystem::path image_path = cluster.get_image_path(index);
    // The server can have executed a `grow-disk` that has failed for lack of its reply.
    const uint64_t size = std::max(cluster.get_configuration().volume_size,
                                   read_file_image_size(image_path).value_or(0));
    CommandLine command{binary,      "disk",
                        "serve",     image_path,
                        "--size",    std::to_string(size),
                        "--listen",  "127.0.0.1:0",
                        "--latency", format_duration(latency)};
    if (ports.size() > 1) {
      command.insert(command.end(), {"--port-count", std::to_string(ports.size()), "--port-index",
                                     std::to_string(index)});
    }
    TRY(ports[index].start(command));
  }
  TRY(wait_for_log_line(ports, kDiskReadyPrefix, kStartTimeout));
  return cluster.get_disk_url();
}

Result<> stop_disk(const ClusterDirectory& cluster) {
  const std::vector<Service> disk = cluster.get_disk_ports();
  signal_services(disk, SIGTERM);
  signal_services(disk, SIGCONT);
  warn_on_failure(wait_for_exit(disk, kStopTimeout));
  signal_services(disk, SIGKILL);
  return wait_for_exit(disk, kKillTimeout);
}

// Leaves no process and no mount.
Result<> destroy_services(const ClusterDirectory& cluster) {
  const NodeIndexes indexes = cluster.get_node_indexes();
  const Result<> kill_result = kill_nodes(cluster, indexes);
  const Result<> unmount_result = unmount_nodes(cluster, indexes);
  TRY(stop_disk(cluster));
  return kill_result ? unmount_result : kill_result;
}

Result<ClusterConfiguration> make_configuration(const ClusterDirectory& cluster,
                                                const ClusterOptions& options) {
  const ClusterConfiguration& previous = cluster.get_configuration();
  const bool has_image = previous.volume_size != 0 && exists(cluster.get_image_path());
  const uint64_t volume_size =
      options.volume_size.value_or(has_image ? previous.volume_size : kDefaultVolumeSize);
  const bool is_formatted = has_image && previous.is_formatted;
  if (is_formatted && volume_size != previous.volume_size) {
    return make_error(EINVAL, "--size is {}, but the volume in {} has {}", format_size(volume_size),
                      cluster.get_path().string(), format_size(previous.volume_size));
  }
  const uint32_t port_count =
      options.disk_port_count.value_or(has_image ? previous.disk_port_count : 1);
  if (has_image && port_count != previous.disk_port_count) {
    return make_error(EINVAL, "--disk-ports is {}, but the disk in {} has {}", port_count,
                      cluster.get_path().string(), previous.disk_port_count);
  }
  const std::string mount_options =
      "network_delay=" + format_duration(options.network_round_trip / 2);
  return ClusterConfiguration{
      .node_count = options.node_count,
      .volume_size = volume_size,
      .is_formatted = is_formatted,
      .binary = resolve_binary(options.nodes.binary, get_running_executable()),
      .mount_options = join_mount_options(mount_options, options.nodes.mount_options),
      .remote_disk_url = options.remote_disk_url,
      .disk_port_count = port_count,
      .first_node = options.first_node};
}

Result<> start_and_format_disk(ClusterDirectory& cluster, const ClusterOptions& options) {
  ClusterConfiguration configuration = cluster.get_configuration();
  // The stand-in of release 1.3.1 lacks limits.
  const std::string disk_binary =
      options.disk_limits.is_unlimited() ? configuration.binary : get_running_executable();
  const std::string url = TRY(start_disk(cluster, disk_binary, options.disk_latency));
  if (!configuration.is_formatted) {
    std::vector<std::string> command{configuration.binary, "mkfs", url};
    if (options.has_acls) {
      command.emplace_back("--acl");
    }
    if (options.format) {
      command.insert(command.end(), {"--format", std::to_string(*options.format)});
    }
    // An invalid option is reported by the mounts.
    if (const auto mount = parse_mount_options(configuration.mount_options);
        mount && mount->max_protocol) {
      command.insert(command.end(), {"--max-protocol", format_version(*mount->max_protocol)});
    }
    TRY(run_process(command, cluster.get_log_path("mkfs")));
    configuration.is_formatted = true;
    TRY(cluster.store_configuration(configuration));
  }
  return {};
}

Result<> start_services(ClusterDirectory& cluster, const ClusterOptions& options) {
  if (options.remote_disk_url.empty()) {
    TRY(start_and_format_disk(cluster, options));
  }
  TRY(start_nodes(cluster, cluster.get_node_indexes(), {}));
  return options.disk_limits.is_unlimited() ? Result<>()
                                            : set_disk_limits(cluster, options.disk_limits);
}

Result<> mount_nodes(const ClusterDirectory& cluster, const NodeIndexes& indexes,
                     const NodeStartOptions& options) {
  const ClusterConfiguration& configuration = cluster.get_configuration();
  const std::string url = TRY(cluster.get_disk_url());
  const std::string binary = resolve_binary(options.binary, configuration.binary);
  const std::string mount_options =
      join_mount_options(configuration.mount_options, options.mount_options);
  std::vector<Service> nodes;
  for (const NodeIndex index : indexes) {
    Service& node = nodes.emplace_back(cluster.get_node(index));
    TRY(node.start({binary, "mount", url, cluster.get_mountpoint(index), "--foreground", "-o",
                    join_mount_options("name=" + node.get_name(), mount_options)}));
  }
  return wait_for_log_line(nodes, "mounted", kStartTimeout);
}

}  // namespace

Result<> start_cluster(const std::filesystem::path& path, const ClusterOptions& options) {
  ClusterDirectory cluster = TRY(ClusterDirectory::open_or_create(path));
  TRY(check_stopped(cluster, cluster.get_node_indexes()));
  const ClusterConfiguration configuration = TRY(make_configuration(cluster, options));
  // Killed nodes leave their mounts and the running disk behind.
  TRY(destroy_services(cluster));
  TRY(cluster.store_configuration(configuration));

  const bool had_image = exists(cluster.get_image_path());
  Result<> result = start_services(cluster, options);
  if (!result) {
    warn_on_failure(destroy_services(cluster));
    if (!had_image && !cluster.get_configuration().is_formatted) {
      for (size_t index = 0; index < configuration.disk_port_count; ++index) {
        std::filesystem::remove_all(cluster.get_image_path(index));
      }
    }
  }
  return result;
}

Result<> stop_cluster(const ClusterDirectory& cluster) {
  signal_services(cluster.get_disk_ports(), SIGCONT);
  // Without the disk no node can leave cleanly.
  if (cluster.get_disk_url()) {
    warn_on_failure(heal_cluster(cluster));
    warn_on_failure(stop_nodes(cluster, cluster.get_node_indexes()));
  }
  return destroy_services(cluster);
}

Result<> run_with_idle_disk(const ClusterDirectory& cluster,
                            const std::function<Result<>(const std::string& url)>& function) {
  TRY(check_stopped(cluster, cluster.get_node_indexes()));
  if (const Result<std::string> url = cluster.get_disk_url()) {
    return function(*url);
  }
  if (!cluster.get_configuration().is_formatted || !exists(cluster.get_image_path())) {
    return make_error(ENOENT, "{} holds no volume", cluster.get_path().string());
  }
  TRY(stop_disk(cluster));  // Some of its ports can be running.
  const Result<std::string> url = start_disk(cluster, get_running_executable(), /*latency=*/{});
  Result<> result = url ? function(*url) : Failure(url.error());
  TRY(stop_disk(cluster));
  return result;
}

Result<> start_nodes(const ClusterDirectory& cluster, const NodeIndexes& indexes,
                     const NodeStartOptions& options) {
  TRY(check_stopped(cluster, indexes));
  TRY(unmount_nodes(cluster, indexes));
  Result<> result = mount_nodes(cluster, indexes, options);
  if (!result) {
    warn_on_failure(kill_nodes(cluster, indexes));
    warn_on_failure(unmount_nodes(cluster, indexes));
  }
  return result;
}

Result<> stop_nodes(const ClusterDirectory& cluster, const NodeIndexes& indexes) {
  std::vector<Service> nodes = cluster.get_nodes(indexes);
  const ProcessTable processes = read_process_table();
  std::erase_if(nodes, [&](const Service& node) { return !node.is_running(processes); });
  signal_services(nodes, SIGCONT);
  TRY(unmount_nodes(cluster, indexes));
  signal_services(nodes, SIGTERM);  // Another mount namespace may have a copy of the mount.
  Result<> result = wait_for_exit(nodes, kStopTimeout);
  if (!result) {
    TRY(kill_nodes(cluster, indexes));
  }
  for (const Service& node : nodes) {
    if (const std::optional<std::string> cause = node.find_log_line(kFailurePrefix)) {
      log_warning("{} did not leave cleanly: {}", node.get_name(), *cause);
    }
  }
  return result;
}

Result<> kill_nodes(const ClusterDirectory& cluster, const NodeIndexes& indexes) {
  const std::vector<Service> nodes = cluster.get_nodes(indexes);
  signal_services(nodes, SIGKILL);
  // A thread that waits in a kernel cache invalidation exits only when its connection is aborted.
  const FuseMountTable mounts = TRY(read_fuse_mount_table());
  for (const NodeIndex index : indexes) {
    if (const auto mount = mounts.find(cluster.get_mountpoint(index)); mount != mounts.end()) {
      abort_fuse_connection(mount->first, mount->second);
    }
  }
  return wait_for_exit(nodes, kKillTimeout);
}

}  // namespace rollfs
