// The holes of a file that a failed node may have filled through a shared mapping.
//
// The kernel reports no store, so the disk cannot show whether a page of a failed node was dirty.
// An overwritten block may thus be current, and stays readable. A block without a written extent
// holds no data that anyone has synchronized, and a mapping of it is probably new output.
//
// Invariant: while a kernel has a writable page of such a block in a linked file, the durable
// record has InodeFields::has_mapped_holes. Its node clears the flag with its write intent, so
// whoever loads a record with the flag knows that the node has failed. Those blocks then give EIO
// instead of zeros. The exceptions are the files of libraries that recover from the death of a
// writer.
#pragma once

#include "fs/inode/inode_cache.h"

namespace rollfs {

// Yields the first byte from `offset` on and below the size that has no written extent.
Task<Result<std::optional<uint64_t>>> find_hole_offset(Inode& inode, uint64_t offset);

// Yields the lower of Inode::get_lost_offset() and the first byte of a lost hole from `offset` on.
Task<Result<std::optional<uint64_t>>> find_lost_offset(Inode& inode, uint64_t offset);

Failure make_lost_hole_error(const Inode& inode, uint64_t offset);

// Clears InodeFields::has_mapped_holes if no hole is left, so that it covers no later one. Requires
// the kInode lock in EX.
Task<Result<>> clear_filled_hole_mark(Volume& volume, Inode& inode);

}  // namespace rollfs
