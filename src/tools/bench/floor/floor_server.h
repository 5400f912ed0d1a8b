// The FUSE floor: a filesystem in memory that does only what the benchmarks need, with the kernel
// settings of rollfs, except that it caches no file names in stable directories. Its speed bounds
// that of any FUSE filesystem with those settings.
#pragma once

#include <string>
#include <thread>
#include <vector>

#include "fuse/protocol/kernel_mount.h"
#include "tools/bench/floor/floor_tree.h"

namespace rollfs {

// Serves one tree at several mountpoints, with a thread for each. It sends no invalidation, so a
// mount may show attributes and names of directories that are 1 s old.
class FloorServer {
 public:
  FloorServer() = default;
  FloorServer(const FloorServer&) = delete;
  FloorServer& operator=(const FloorServer&) = delete;
  // Removes the mounts and discards the files.
  ~FloorServer();

  Result<> add_mount(const std::string& mountpoint);

 private:
  FloorTree tree_;
  std::vector<KernelMount> mounts_;
  std::vector<std::jthread> threads_;
};

}  // namespace rollfs
