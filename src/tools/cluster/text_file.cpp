#include "tools/cluster/text_file.h"

#include <fcntl.h>

#include <array>
#include <fstream>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace rollfs {

Result<std::string> read_text_file(const std::filesystem::path& path, uint64_t offset) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) {
    return make_system_error("cannot open {}", path.string());
  }
  std::string text;
  std::array<char, 16 * kKiB> buffer;
  while (true) {
    const ssize_t size =
        ::pread(file.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset + text.size()));
    if (size < 0) {
      return make_system_error("cannot read {}", path.string());
    }
    if (size == 0) {
      return text;
    }
    text.append(buffer.data(), size);
  }
}

Result<> replace_text_file(const std::filesystem::path& path, std::string_view text) {
  const std::string temporary_path = fmt::format("{}.{}.tmp", path.string(), ::getpid());
  std::ofstream file(temporary_path);
  file << text;
  file.close();
  if (!file || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error("cannot write {}", path.string());
  }
  return {};
}

}  // namespace rollfs
