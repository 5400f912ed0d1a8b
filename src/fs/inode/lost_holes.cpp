#include "fs/inode/lost_holes.h"

#include "runtime/continuation.h"

namespace rollfs {
namespace {

// Returns the first block from `block` on that has no written extent.
Task<Result<uint64_t>> find_hole_block(ExtentTree& tree, uint64_t block) {
  while (true) {
    const Extents extents = CO_TRY(co_await tree.load_next_extents(block));
    if (extents.empty()) {
      co_return block;
    }
    for (const Extent& extent : extents) {
      if (extent.key > block || extent.is_unwritten) {
        co_return block;
      }
      block = extent.get_end();
    }
  }
}

}  // namespace

Task<Result<std::optional<uint64_t>>> find_hole_offset(Inode& inode, uint64_t offset) {
  uint64_t block = CO_TRY(co_await find_hole_block(inode.extents, offset / kBlockSize));
  // The extents in an unfinished hole are not part of the file.
  const InodeFields& fields = inode.get_fields();
  if (offset / kBlockSize < fields.hole_end) {
    block = std::min(block, std::max(offset / kBlockSize, fields.hole_begin));
  }
  const uint64_t hole_offset = std::max(offset, block * kBlockSize);
  co_return hole_offset < fields.size ? std::optional(hole_offset) : std::nullopt;
}

Task<Result<std::optional<uint64_t>>> find_lost_offset(Inode& inode, uint64_t offset) {
  if (!inode.get_fields().has_mapped_holes) {
    return inode.get_lost_offset();
  }
  return and_then(find_hole_offset(inode, offset), [&inode](std::optional<uint64_t> hole_offset) {
    const std::optional<uint64_t> lost_offset = inode.get_lost_offset();
    return hole_offset && (!lost_offset || *hole_offset < *lost_offset) ? hole_offset : lost_offset;
  });
}

Failure make_lost_hole_error(const Inode& inode, uint64_t offset) {
  return make_error(EIO,
                    "the hole at offset {} of inode {} may have lost mapped stores in the failure "
                    "of a node; truncate the file, or accept its content with `sync FILE`",
                    offset, inode.get_id().number);
}

Task<Result<>> clear_filled_hole_mark(Volume& volume, Inode& inode) {
  if (!inode.get_fields().has_mapped_holes) {
    return Result<>();
  }
  return and_then(find_hole_offset(inode, 0),
                  [&volume, &inode](std::optional<uint64_t> hole_offset) -> Task<Result<>> {
                    if (hole_offset) {
                      return Result<>();
                    }
                    return and_then(volume.log.wait_for_capacity(), [&inode] {
                      inode.modify_unversioned_fields().has_mapped_holes = false;
                      return Result<>();
                    });
                  });
}

}  // namespace rollfs
