#include "tools/cluster/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "disk/handshake.h"
#include "tools/cluster/text_file.h"

namespace rollfs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterConfiguration, node_count, volume_size,
                                                is_formatted, binary, mount_options,
                                                remote_disk_url, disk_port_count, first_node)

namespace {

constexpr std::string_view kStateDirectory = "run";
constexpr std::string_view kConfigurationFile = "run/cluster.json";

bool has_configuration(const std::filesystem::path& path) {
  return ::access((path / kConfigurationFile).c_str(), F_OK) == 0;
}

std::string add_port_suffix(std::string_view name, size_t port_index) {
  return port_index == 0 ? std::string(name) : fmt::format("{}-{}", name, port_index);
}

Result<> create_directory_tree(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) {
    return make_error(error.value(), "cannot create {}: {}", path.string(), error.message());
  }
  return {};
}

}  // namespace

Result<ClusterDirectory> ClusterDirectory::open(const std::filesystem::path& path, Access access) {
  if (!has_configuration(path)) {
    return make_system_error("{} holds no cluster: cannot access {}", path.string(),
                             kConfigurationFile);
  }
  ClusterDirectory directory = TRY(lock_directory(path, access));
  TRY(directory.load_configuration());
  return directory;
}

Result<ClusterDirectory> ClusterDirectory::open_or_create(const std::filesystem::path& path) {
  for (const std::string_view name : {kStateDirectory, {"logs"}, {"mnt"}}) {
    TRY(create_directory_tree(path / name));
  }
  ClusterDirectory directory = TRY(lock_directory(path, Access::kExclusive));
  if (has_configuration(path)) {
    TRY(directory.load_configuration());
  }
  return directory;
}

Result<> ClusterDirectory::store_configuration(const ClusterConfiguration& configuration) {
  configuration_ = configuration;
  for (const NodeIndex index : get_node_indexes()) {
    TRY(create_directory_tree(get_mountpoint(index)));
  }
  return replace_text_file(path_ / kConfigurationFile,
                           nlohmann::json(configuration).dump(2) + "\n");
}

std::filesystem::path ClusterDirectory::get_image_path(size_t port_index) const {
  return path_ / add_port_suffix("image", port_index);
}

std::filesystem::path ClusterDirectory::get_log_path(std::string_view name) const {
  return path_ / fmt::format("logs/{}.log", name);
}

std::filesystem::path ClusterDirectory::get_mountpoint(NodeIndex index) const {
  return path_ / fmt::format("mnt/{}", index);
}

NodeIndexes ClusterDirectory::get_node_indexes() const {
  NodeIndexes indexes(configuration_.node_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

Result<> ClusterDirectory::check_node_index(NodeIndex index) const {
  if (index >= configuration_.node_count) {
    return make_error(EINVAL, "node index {} is out of range: the cluster has nodes 0 to {}", index,
                      configuration_.node_count - 1);
  }
  return {};
}

std::string ClusterDirectory::get_node_name(NodeIndex index) const {
  return fmt::format("node-{}", configuration_.first_node + index);
}

std::vector<Service> ClusterDirectory::get_disk_ports() const {
  std::vector<Service> ports;
  ports.reserve(configuration_.disk_port_count);
  for (size_t index = 0; index < configuration_.disk_port_count; ++index) {
    ports.push_back(get_service(add_port_suffix("disk", index)));
  }
  return ports;
}

Service ClusterDirectory::get_node(NodeIndex index) const {
  return get_service(get_node_name(index));
}

std::vector<Service> ClusterDirectory::get_nodes(const NodeIndexes& indexes) const {
  std::vector<Service> nodes;
  nodes.reserve(indexes.size());
  for (const NodeIndex index : indexes) {
    nodes.push_back(get_node(index));
  }
  return nodes;
}

Result<std::string> ClusterDirectory::get_disk_url() const {
  if (!configuration_.remote_disk_url.empty()) {
    return configuration_.remote_disk_url;
  }
  const ProcessTable processes = read_process_table();
  std::vector<Address> addresses;
  for (const Service& port : get_disk_ports()) {
    const std::optional<std::string> url = port.find_log_line(kDiskReadyPrefix);
    if (!url || !port.is_running(processes)) {
      return make_error(ESRCH, "the {} of the cluster in {} is not running", port.get_name(),
                        path_.string());
    }
    addresses.push_back(TRY(parse_disk_url(*url)).front());
  }
  return format_disk_url(addresses);
}

Result<ClusterDirectory> ClusterDirectory::lock_directory(const std::filesystem::path& path,
                                                          Access access) {
  ClusterDirectory directory;
  directory.lock_ =
      FileDescriptor(::open((path / kStateDirectory).c_str(), O_DIRECTORY | O_CLOEXEC));
  if (!directory.lock_.is_valid() ||
      ::flock(directory.lock_.get(), access == Access::kShared ? LOCK_SH : LOCK_EX) != 0) {
    return make_system_error("cannot lock {}", (path / kStateDirectory).string());
  }
  directory.path_ = std::filesystem::canonical(path);
  return directory;
}

Result<> ClusterDirectory::load_configuration() {
  const std::filesystem::path file = path_ / kConfigurationFile;
  const std::string text = TRY(read_text_file(file));
  try {
    configuration_ = nlohmann::json::parse(text);
  } catch (const nlohmann::json::exception& exception) {
    return make_error(EINVAL, "{} is invalid: {}", file.string(), exception.what());
  }
  return {};
}

Service ClusterDirectory::get_service(const std::string& name) const {
  return {name, get_log_path(name), path_ / kStateDirectory / (name + ".pid")};
}

}  // namespace rollfs
