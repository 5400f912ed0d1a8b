// Copies trees with their holes, hard links, attributes and seals.
#pragma once

#include "trees/tree_walker.h"

namespace rollfs {

// The failures of single paths despite which a copy gets its name.
enum class ToleratedFailures : uint8_t { kNone, kPermanent, kAll };

struct CopyOptions {
  bool replaces = false;
  bool is_source_immutable = false;  // A repetition then keeps the files that are complete.
  ToleratedFailures tolerated_failures = ToleratedFailures::kNone;
  size_t thread_count = kDefaultThreadCount;
};

struct EntryLocation {
  PinnedFile directory;
  std::string directory_path;  // For messages.
  std::string name;

  // Follows the symbolic links of `path`, except in its last component.
  static Result<EntryLocation> open(const std::string& path);
  [[nodiscard]] std::string get_path() const { return join_path(directory_path, name); }
};

// Builds the copy in a StagingDirectory, and then renames it to `destination`. Adds the failures of
// single paths to `report`. Sets the umask of the process to 0.
Result<> copy_tree(const EntryLocation& source, const EntryLocation& destination,
                   const CopyOptions& options, TreeReport& report);

// Returns the directory `path` below `target_root`. Creates those of its components that are
// missing, with their attributes below `source_root`. Follows no symbolic link.
Result<PinnedFile> copy_ancestors(const PinnedFile& source_root, const PinnedFile& target_root,
                                  const std::string& path);

// Returns whether `destination` is the copy of an attempt that has yet to clean up.
bool is_unfinished_copy(const EntryLocation& source, const EntryLocation& destination);

}  // namespace rollfs
