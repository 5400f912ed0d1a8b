// Lets the threads of a walk copy each hard-linked file once.
#pragma once

#include <sys/stat.h>

#include <future>
#include <map>
#include <mutex>

#include "base/result.h"

namespace rollfs {

// Forgets a file once it has seen all its names.
class HardLinkTable {
 public:
  // For the first name of the file with `status`, calls `create_file()`. For each other one, waits
  // for that and calls `create_link(first_path)`.
  Result<> add_name(const struct stat& status, const std::string& path,
                    const std::function<Result<>()>& create_file,
                    const std::function<Result<>(const std::string&)>& create_link);

 private:
  struct LinkedFile {
    std::shared_future<Result<std::string>> first_path;
    nlink_t remaining_name_count = 0;
  };

  std::mutex mutex_;
  std::map<std::pair<dev_t, ino_t>, LinkedFile> files_;
};

}  // namespace rollfs
