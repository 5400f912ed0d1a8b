// Removes trees, or their old files.
#pragma once

#include <optional>

#include "base/units.h"
#include "trees/tree_walker.h"

namespace rollfs {

struct RemovalOptions {
  // Keeps the top directory, whatever has been modified within this time, and its ancestors.
  std::optional<Duration> min_age;
  bool is_dry_run = false;             // Lists the paths in the report instead.
  bool overrides_permissions = false;  // Those of the caller's own directories.
  size_t thread_count = kDefaultThreadCount;
};

// Enters no other mount. Adds each failure to `report`.
void remove_tree(const std::string& path, const RemovalOptions& options, TreeReport& report);

// Removes the entry `name` of `parent`, if it exists, without counting it in any report. Prints
// each failure, with `display_path` for the entry.
Result<> discard_tree(const PinnedFile& parent, const std::string& name,
                      const std::string& display_path, size_t thread_count);

}  // namespace rollfs
