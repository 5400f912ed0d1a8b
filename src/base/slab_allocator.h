// Serves the small allocations of one thread from slabs, each of which holds blocks of one size.
//
// The time of a request is mostly that of its cache and TLB misses. Slabs keep the small objects
// apart from the file data, in few pages, and the block that was freed last is reused first.
// journal/user-time.md has the gain.
#pragma once

#include <cstddef>

namespace rollfs {

inline constexpr size_t kMaxSlabBlockSize = 4096;

// From now on, `operator new` uses slabs in the calling thread. Any thread may delete its objects.
// Has no effect in a thread other than the main one, or under a sanitizer.
void enable_slab_allocator();

}  // namespace rollfs
