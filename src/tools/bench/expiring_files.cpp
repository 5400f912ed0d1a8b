#include "tools/bench/expiring_files.h"

namespace rollfs {

void ExpiringFiles::add_file(const BenchMount& mount, std::string path, TimePoint creation_time) {
  const std::scoped_lock lock(mutex_);
  files_by_mount_[mount.get_index()].push_back(
      {.path = std::move(path), .expiry_time = creation_time + kLifetime});
}

std::optional<std::string> ExpiringFiles::take_expired_file(const BenchMount& mount,
                                                            TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::deque<File>& files = files_by_mount_[mount.get_index()];
  if (files.empty() || files.front().expiry_time > now) {
    return std::nullopt;
  }
  std::string path = std::move(files.front().path);
  files.pop_front();
  return path;
}

Result<> ExpiringFiles::delete_expired_files(BenchMount& mount, TimePoint now) {
  while (const std::optional<std::string> path = take_expired_file(mount, now)) {
    TRY(mount.unlink_file(*path));
  }
  return {};
}

}  // namespace rollfs
