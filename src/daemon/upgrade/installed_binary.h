// The executable to which `rollfs upgrade cluster` changes a node.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace rollfs {

struct InstalledBinary {
  std::filesystem::path path;
  bool is_running = false;  // This process executes that very file.
};

// Returns the path from which this process was started.
std::filesystem::path get_start_path();
// Returns the file that is now at `path`. Fails with EACCES if a user other than root and that of
// this process can change or replace it. It can block.
Result<InstalledBinary> find_installed_binary(const std::filesystem::path& path);

}  // namespace rollfs
