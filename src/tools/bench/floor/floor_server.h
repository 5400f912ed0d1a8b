// The FUSE floor: a filesystem in memory that does only what the benchmarks need, with the kernel
// settings of rollfs, except that it caches no file names in stable directories. Its speed bounds
// that of any FUSE filesystem with those settings and the waits of its FloorProtocol.
#pragma once

#include <string>
#include <thread>
#include <vector>

#include "fuse/protocol/kernel_mount.h"
#include "tools/bench/floor/floor_node.h"

namespace rollfs {

struct FloorStatistics {
  uint64_t scratch_file_count = 0;
  Duration lock_hold_time{0};  // See DirectoryLockMeter.
};

// Serves one tree at several mountpoints, with a thread for each. It sends no invalidation, so a
// mount may show attributes and names of directories that are 1 s old.
class FloorServer {
 public:
  explicit FloorServer(const FloorProtocol& protocol) : cluster_{protocol} {}
  FloorServer(const FloorServer&) = delete;
  FloorServer& operator=(const FloorServer&) = delete;
  // Removes the mounts and discards the files.
  ~FloorServer();

  // Call it once.
  Result<> mount_all(const std::vector<std::string>& mountpoints);
  // Returns those since the previous call.
  FloorStatistics take_statistics();

 private:
  Result<> add_mount(const std::string& mountpoint);

  FloorCluster cluster_;
  std::vector<KernelMount> mounts_;
  std::vector<std::jthread> threads_;
};

}  // namespace rollfs
