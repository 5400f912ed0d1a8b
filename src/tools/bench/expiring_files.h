// Files of the farm workload that their creators delete after a fixed lifetime.
#pragma once

#include <optional>

#include "tools/bench/bench_mount.h"

namespace rollfs {

// Thread-safe.
class ExpiringFiles {
 public:
  static constexpr Duration kLifetime = 30s;

  explicit ExpiringFiles(size_t mount_count) : files_by_mount_(mount_count) {}

  void add_file(const BenchMount& mount, std::string path, TimePoint creation_time);
  // Deletes the files that `mount` created kLifetime or more before `now`.
  Result<> delete_expired_files(BenchMount& mount, TimePoint now);

 private:
  struct File {
    std::string path;
    TimePoint expiry_time;
  };

  std::optional<std::string> take_expired_file(const BenchMount& mount, TimePoint now);

  std::mutex mutex_;
  std::vector<std::deque<File>> files_by_mount_;
};

}  // namespace rollfs
