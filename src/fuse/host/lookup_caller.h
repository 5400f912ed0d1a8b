// How a thread finds a file, and what it does with the result.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace rollfs {

// A member has no value if /proc does not reveal it.
struct LookupCaller {
  std::optional<bool> is_renaming;       // The name is the source or the target of a rename.
  std::optional<bool> is_revalidating;   // The kernel only compares the result with a dentry.
  bool refuses_existing_target = false;  // RENAME_NOREPLACE
  // The last components of the paths of such a call. Empty if unknown.
  std::string source_name;
  std::string target_name;
};

// Waits until the thread blocks, so the event loop must not call it.
LookupCaller inspect_lookup_caller(uint32_t thread_id);
// The same holds for this one. True if the thread has found its file by a handle.
bool is_opening_by_handle(uint32_t thread_id);
// Likewise. True if the source of its link() is known to be the last name of a path. `source_name`
// is the name under which the thread has found that file.
bool is_linking_by_name(uint32_t thread_id, const std::string& source_name);
// Likewise. True if overlayfs is known to be copying a file to its upper directory in the thread.
bool is_copying_up(uint32_t thread_id);
// Likewise. True if overlayfs is known to open a file for its own use in the thread: for a copy-up,
// or for a descriptor that is older than the copy-up.
bool is_internal_overlay_open(uint32_t thread_id);

}  // namespace rollfs
