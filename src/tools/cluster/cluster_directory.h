// The files of a local cluster: image/, mnt/INDEX, logs/, and its state in run/.
#pragma once

#include "base/file_descriptor.h"
#include "tools/cluster/service.h"

namespace rollfs {

using NodeIndex = size_t;
using NodeIndexes = std::vector<NodeIndex>;

// What `cluster up` stores for the later commands.
struct ClusterConfiguration {
  size_t node_count = 0;
  uint64_t volume_size = 0;
  bool is_formatted = false;
  std::string binary;
  std::string mount_options;
  std::string remote_disk_url;  // Empty if the cluster runs its own stand-in.
  uint32_t disk_port_count = 1;
  size_t first_node = 0;  // The number in the name of the node with index 0.
};

// Holds a lock on the directory for as long as it exists.
class ClusterDirectory {
 public:
  // Commands that start or stop the disk are exclusive. The others run concurrently.
  enum class Access : uint8_t { kShared, kExclusive };

  // Waits for the lock. Fails if `path` holds no cluster.
  static Result<ClusterDirectory> open(const std::filesystem::path& path, Access access);
  // Opens `path` exclusively. A new cluster has a default configuration.
  static Result<ClusterDirectory> open_or_create(const std::filesystem::path& path);

  [[nodiscard]] const ClusterConfiguration& get_configuration() const { return configuration_; }
  // Also creates the mountpoints.
  Result<> store_configuration(const ClusterConfiguration& configuration);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_image_path(size_t port_index = 0) const;
  [[nodiscard]] std::filesystem::path get_log_path(std::string_view name) const;
  [[nodiscard]] std::filesystem::path get_mountpoint(NodeIndex index) const;

  [[nodiscard]] NodeIndexes get_node_indexes() const;
  Result<> check_node_index(NodeIndex index) const;
  // Returns the name of the node's log, which is also its label at the disk.
  [[nodiscard]] std::string get_node_name(NodeIndex index) const;

  [[nodiscard]] std::vector<Service> get_disk_ports() const;
  [[nodiscard]] Service get_node(NodeIndex index) const;
  [[nodiscard]] std::vector<Service> get_nodes(const NodeIndexes& indexes) const;
  // Fails if the cluster's own stand-in is not running.
  Result<std::string> get_disk_url() const;

 private:
  static Result<ClusterDirectory> lock_directory(const std::filesystem::path& path, Access access);
  Result<> load_configuration();
  [[nodiscard]] Service get_service(const std::string& name) const;

  std::filesystem::path path_;  // Canonical.
  FileDescriptor lock_;
  ClusterConfiguration configuration_;
};

// The stand-in logs this, followed by its URL, when it is ready.
inline constexpr std::string_view kDiskReadyPrefix = "listening on ";

}  // namespace rollfs
