// The production disk stand-in: an image in a directory, served over TCP by several threads.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/units.h"
#include "disk/port_limits.h"
#include "runtime/network.h"
#include "tools/disk_server/image.h"

namespace rollfs {

struct DiskServerOptions {
  std::filesystem::path image_directory;
  ImageGeometry geometry;
  Address listen_address{"127.0.0.1", 7600};
  // As DeviceOptions::key_file. A key is required unless `listen_address` is a loopback address.
  std::string key_file;
  Duration latency{};
  Duration jitter{};
  PortLimits limits;
  size_t thread_count = 8;  // For small commands, and as many again for bulk transfers.
};

// Serves on its own threads until it is destroyed.
class DiskServer {
 public:
  static Result<std::unique_ptr<DiskServer>> start(const DiskServerOptions& options);
  virtual ~DiskServer() = default;

  // Includes the port that was assigned for port 0.
  [[nodiscard]] virtual Address get_address() const = 0;
  [[nodiscard]] std::string get_url() const { return "tcp://" + get_address().to_string(); }
};

}  // namespace rollfs
