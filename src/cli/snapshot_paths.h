// Resolves the arguments that name a path in a snapshot.
#pragma once

#include <filesystem>

#include "trees/file_access.h"

namespace rollfs {

// Returns the root of the volume that contains the directory `path`.
Result<std::filesystem::path> find_volume_root(const std::string& path);
// Opens the normalized `path` of the snapshot `name`, without following a symbolic link. Requires
// that it has `file_type`, unless that is 0.
Result<PinnedFile> open_in_snapshot(const std::filesystem::path& volume_root,
                                    const std::string& name, const std::string& path,
                                    mode_t file_type = 0);
// Returns `path`, which is relative to the root of a volume, without "." and needless slashes. That
// of the root is empty. Refuses "..".
Result<std::string> normalize_volume_path(const std::string& path);

}  // namespace rollfs
