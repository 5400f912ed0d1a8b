// The frames of the farm workload: written, published by rename, and verified on another node.
#pragma once

#include "tools/bench/expiring_files.h"
#include "tools/bench/farm_operation.h"

namespace rollfs {

class FarmFrames {
 public:
  // `scale` multiplies the size of each frame.
  FarmFrames(BenchMounts& mounts, ExpiringFiles& expiring_files, double scale,
             uint32_t process_index);

  Result<> create_shared_directories();
  Result<> create_work_directories();
  // Takes one frame from its creation to the close by the node that verifies it.
  Result<FarmKind> publish_frame(FarmClient& client);

 private:
  [[nodiscard]] std::string get_work_directory(const BenchMount& mount) const;

  BenchMounts& mounts_;
  ExpiringFiles& expiring_files_;
  double scale_;
  uint32_t process_index_;
};

}  // namespace rollfs
