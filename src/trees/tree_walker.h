// Walks a tree on many threads, through directory descriptors.
#pragma once

#include <memory>

#include "trees/file_access.h"
#include "trees/tree_report.h"

namespace rollfs {

// The kernel serializes the changes of one directory, and each waits for a commit. Changes in
// different directories share commits.
inline constexpr size_t kDefaultThreadCount = 64;

// Never a symbolic link's target.
struct WalkEntry {
  const PinnedFile& parent;
  const std::string& name;
  const std::string& path;  // Relative to the top entry, for which it is empty.
  const PinnedFile& file;
};

// Handles the entries of one directory. Several threads call it at once.
class DirectoryVisitor {
 public:
  virtual ~DirectoryVisitor() = default;

  // Precedes the open of an entry that was listed as no directory. Returns true to skip that entry.
  virtual bool try_visit_name(const PinnedFile& /*parent*/, const std::string& /*name*/) {
    return false;
  }
  virtual Result<> visit_file(const WalkEntry& entry) = 0;
  // Returns the visitor of the subdirectory's entries, or null to skip them.
  virtual Result<std::unique_ptr<DirectoryVisitor>> enter_directory(const WalkEntry& entry) = 0;
  // Called on that visitor after all those entries, with the same `entry`.
  virtual Result<> leave_directory(const WalkEntry& entry) = 0;
  // An entry of this directory, or its listing, has failed.
  virtual void handle_failure(const Error& /*error*/) {}
};

struct WalkOptions {
  std::string display_path;  // Of the top entry, in failures.
  size_t thread_count = kDefaultThreadCount;
};

// Passes the entry `name` of `parent` to `visitor`, and walks everything below it. Adds each
// failure to `report`, and continues unless the mount is gone or full. Skips entries that
// disappear.
//
// Invariant: just before each visit, every directory between the top and the entry still has the
// name under which the walk has entered it. So a directory that is moved away is left alone.
// The open directories are bounded by the number of threads times the depth.
void walk_tree(const PinnedFile& parent, const std::string& name, DirectoryVisitor& visitor,
               const WalkOptions& options, TreeReport& report);

}  // namespace rollfs
