// The frames of the farm workload: written, published by rename, and verified on another node.
#pragma once

#include "tools/bench/farm_operation.h"

namespace rollfs {

class FarmFrames {
 public:
  // `scale` multiplies the size of each frame.
  FarmFrames(BenchMounts& mounts, double scale, uint32_t process_index);

  Result<> create_shared_directories();
  Result<> create_work_directories();
  // Takes one frame from its creation to the close by the node that verifies it.
  Result<FarmKind> publish_frame(FarmClient& client);
  // Deletes the frames that `mount` published 30 s or more before `now`.
  Result<> delete_expired_frames(BenchMount& mount, TimePoint now);

 private:
  [[nodiscard]] std::string get_work_directory(const BenchMount& mount) const;

  struct PublishedFrame {
    std::string path;
    TimePoint expiry_time;
  };

  std::optional<std::string> take_expired_frame(const BenchMount& mount, TimePoint now);

  BenchMounts& mounts_;
  double scale_;
  uint32_t process_index_;
  std::mutex mutex_;
  std::vector<std::deque<PublishedFrame>> frames_by_mount_;
};

}  // namespace rollfs
