#include "trees/hard_link_table.h"

namespace rollfs {

Result<> HardLinkTable::add_name(const struct stat& status, const std::string& path,
                                 const std::function<Result<>()>& create_file,
                                 const std::function<Result<>(const std::string&)>& create_link) {
  if (status.st_nlink <= 1) {
    return create_file();
  }
  std::promise<Result<std::string>> promise;
  std::unique_lock lock(mutex_);
  const auto [file, is_first] = files_.try_emplace(
      {status.st_dev, status.st_ino}, LinkedFile{promise.get_future(), status.st_nlink});
  const std::shared_future first_path = file->second.first_path;
  if (--file->second.remaining_name_count == 0) {
    files_.erase(file);
  }
  lock.unlock();
  if (!is_first) {
    return create_link(TRY(first_path.get()));
  }
  Result<> result = create_file();
  promise.set_value(result ? Result<std::string>(path) : Failure(result.error()));
  return result;
}

}  // namespace rollfs
