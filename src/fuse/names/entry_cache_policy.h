// Decides which replies with a directory entry the kernel may cache.
#pragma once

#include <optional>

#include "base/units.h"

namespace rollfs {

// What EntryCachePolicy remembers of one directory.
struct DirectoryUsage {
  uint32_t scratch_credit = 0;  // The number of further files that are taken for scratch files.
  uint32_t revocation_count = 0;
  Duration unlink_delay{0};  // Estimates how long the unlink of a scratch file is queued.
  TimePoint subdirectory_suspension_end;
  TimePoint listing_end;  // Until then, lookups probably examine the names of a listing.
  bool has_lookups = false;
};

// Revoking a name can block its directory on this node until the name expires, so names are cached
// only where that is unlikely. No result depends on these choices. See journal/scratch-capacity.md.
class EntryCachePolicy {
 public:
  // True if the running kernel discards the attributes in a LOOKUP reply that an invalidation and
  // then an eviction of the inode have overtaken. Linux does since 6.13.
  static bool supports_lookup_attributes();

  // Call when a file is unlinked while it is open. `was_looked_up` if its name had to be refetched.
  static void record_scratch_file(DirectoryUsage& parent, bool was_looked_up);
  // Returns how long the kernel may cache the name and the attributes of a file that was just
  // created in `parent`. Positive only if this node is likely to unlink the file at once.
  Duration choose_new_file_duration(DirectoryUsage& parent, TimePoint now) const;
  // Call when another node needs a file whose name is still cached.
  void record_new_file_revocation(TimePoint now);

  // True if the kernel may cache the names of files and absent names in `parent`, whose entries
  // have been unchanged for `age`.
  static bool may_cache_lookups(const DirectoryUsage& parent, Duration age);
  // The same for the files of a listing that the program is about to examine.
  static bool may_cache_listing(const DirectoryUsage& parent, Duration age);
  // Call when another node needs a directory in which such results are still cached.
  static void record_lookup_revocation(DirectoryUsage& parent);

  // True if the kernel may cache the name of a subdirectory of `parent`. `is_traversed` if a name
  // in that subdirectory has been looked up.
  static bool may_cache_subdirectory(const DirectoryUsage& parent, bool is_traversed, TimePoint now,
                                     Duration age = 0s);
  static void record_listing(DirectoryUsage& parent, TimePoint now);
  // Call when another node locks the whole of `parent`, as it does to rename a subdirectory.
  static void record_remote_change(DirectoryUsage& parent, TimePoint now);

 private:
  TimePoint new_file_suspension_end_;
};

}  // namespace rollfs
