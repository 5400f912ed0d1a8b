#include "fuse/protocol/kernel_limits.h"

#include <unistd.h>

#include <fstream>

#include "fs/filesystem.h"

namespace rollfs {
namespace {

// Returns nothing if the kernel lacks the setting.
std::optional<uint64_t> read_setting(const std::filesystem::path& path) {
  uint64_t value = 0;
  return std::ifstream(path) >> value ? std::optional(value) : std::nullopt;
}

}  // namespace

Result<> check_kernel_limits(const std::filesystem::path& directory) {
  const uint64_t page_count = Filesystem::kMaxTransferSize / ::getpagesize();
  if (const auto limit = read_setting(directory / "max_pages_limit");
      limit && *limit < page_count) {
    return make_error(EINVAL,
                      "the sysctl fs.fuse.max_pages_limit is {}, so writes of {} bytes would not "
                      "be atomic; set it to at least {}",
                      *limit, Filesystem::kMaxTransferSize, page_count);
  }
  for (const char* name : {"default_request_timeout", "max_request_timeout"}) {
    if (const uint64_t timeout = read_setting(directory / name).value_or(0); timeout != 0) {
      return make_error(EINVAL,
                        "the sysctl fs.fuse.{} is {}, so a longer wait for a file lock would abort "
                        "the mount; set it to 0 while mounting",
                        name, timeout);
    }
  }
  return {};
}

}  // namespace rollfs
