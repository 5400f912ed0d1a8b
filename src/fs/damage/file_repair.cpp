#include "fs/damage/file_repair.h"

#include "base/log.h"
#include "format/repair_rules.h"
#include "fs/damage/home_reader.h"
#include "fs/inode/block_reader.h"

namespace rollfs {
namespace {

constexpr uint64_t kMaxStepBlockCount = kMiB / kBlockSize;

// Returns the blocks that have got checksums, or an empty extent at which to continue. The
// guard excludes a write between the read and the change.
Task<Result<Extent>> add_next_checksums(const NamespaceServices& services, InodeId id,
                                        uint64_t begin, uint64_t end) {
  const Volume& volume = services.volume;
  const LockedInode inode = CO_TRY(co_await services.files.lock_with_exact_extents(id));
  const Extents extents = CO_TRY(co_await inode->extents.load_next_extents(begin));
  const auto found = std::ranges::find_if(extents, [](const Extent& extent) {
    return !extent.is_unwritten && extent.checksums.empty();
  });
  if (found == extents.end() || found->key >= end) {
    co_return Extent{.key = extents.empty() ? end : extents.back().get_end()};
  }
  Extent extent =
      found->clip_to(begin, std::min(end, std::max(begin, found->key) + kMaxStepBlockCount));
  if (services.inodes.has_unwritten_data(*inode)) {
    CO_TRY(co_await volume.log.commit());
  }
  const Buffer data = CO_TRY(co_await read_extent_blocks(volume, extent));
  extent.checksums = to_checksums(compute_block_hashes(data.get_span(), volume.superblock));
  const Reservation reservation =
      CO_TRY(co_await services.space.reserve(0, SpacePriority::kGrowth));
  inode->modify_fields();
  inode->extents.replace(extent.key, extent.get_end(), {extent});
  co_return extent;
}

}  // namespace

Task<Result<uint64_t>> add_checksums(const NamespaceServices& services, InodeId id, uint64_t begin,
                                     uint64_t end) {
  uint64_t block_count = 0;
  while (begin < end) {
    const Extent extent = CO_TRY(co_await add_next_checksums(services, id, begin, end));
    block_count += extent.length;
    begin = extent.get_end();
  }
  co_return block_count;
}

Task<Result<>> repair_xattrs(const NamespaceServices& services, InodeId id) {
  Volume& volume = services.volume;
  // A change of the permissions of a directory needs its index lock.
  const LockGuard index_guard =
      CO_TRY(co_await volume.lock(LockType::kDirectoryIndex, id.number, LockMode::kExclusive));
  const LockedInode inode = CO_TRY(co_await services.inodes.lock(id, LockMode::kExclusive));
  const Result<> loading = co_await inode->xattrs.load();
  if (!loading) {
    CO_TRY(require_damage(loading.error()));
  }
  Reservation reservation = CO_TRY(co_await services.space.reserve(0, SpacePriority::kRemoval));
  InodeFields& fields = inode->modify_fields();
  inode->xattrs.replace(inode->xattrs.get_all());
  reservation = {};
  if (!loading) {
    fields.change_time = volume.get_timestamp();
    fields.mode = get_mode_without_acl(fields.mode, volume.superblock);
    volume.kernel_cache.invalidate_attributes(id);
    log_warning("removed the extended attributes of inode {}, whose mode is now {:04o}", id.number,
                fields.mode & ALLPERMS);
  }
  co_return co_await volume.log.commit();
}

}  // namespace rollfs
