// Converts a mounted volume to disk format 2. See docs/upgrades.md#disk-format.
#pragma once

#include "fs/cluster_filesystem.h"
#include "node/admin/disk_features.h"
#include "node/admin/volume_growth.h"

namespace rollfs {

// Any member can set the feature. The coordinator then converts the records, and so does each later
// one until the superblock says that all are converted.
class FormatConversion {
 public:
  struct Dependencies {
    EventLoop& loop;
    const Superblock& superblock;
    Membership& membership;
    DiskFeatures& features;
    VolumeGrowth& growth;
    ClusterFilesystem& filesystem;  // It has started.
  };

  explicit FormatConversion(Dependencies dependencies);

  // Returns once every member writes format 2. Cancelling the call does not stop the work.
  Task<Result<>> enable_format_2();
  // Meaningful while the volume is being converted.
  [[nodiscard]] uint32_t get_percent() const { return percent_; }

 private:
  Task<Result<>> set_feature_and_wait();
  Task<> follow_conversion();
  Task<> run_conversion();
  Task<Result<>> convert_volume();

  Dependencies dependencies_;
  uint32_t percent_ = 0;
  std::optional<Result<>> enabling_result_;
  WaitQueue enabling_finished_;
  TaskScope enabling_task_;
  TaskScope conversion_task_;
  TaskScope following_task_;
};

}  // namespace rollfs
