#include "node/admin/format_volume.h"

#include "fs/mkfs.h"
#include "membership/read_superblock.h"
#include "membership/volume_state.h"
#include "membership/write_superblock.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

// Returns the volume that mkfs replaces, if the disk has a readable one.
Task<Result<std::optional<Superblock>>> check_existing_volume(Environment environment,
                                                              BlockDevice& disk, bool is_forced) {
  const Result<Superblock> existing = co_await read_superblock_copy(disk, 0);
  if (existing) {
    if (is_forced) {
      co_return *existing;
    }
    const Result<bool> is_in_use = co_await is_volume_in_use(environment, disk, *existing);
    if (is_in_use.value_or(false)) {
      co_return make_error(EBUSY, "volume {:x} is in use", existing->volume_id);
    }
    co_return make_error(EEXIST,
                         "the disk is already formatted as rollfs volume {:x}; --force destroys it",
                         existing->volume_id);
  }
  const int code = existing.error().code;
  const bool is_unusable_volume =
      code == kErrorCorrupt || code == EPROTONOSUPPORT || code == EINVAL;
  if (is_unusable_volume && !is_forced) {
    co_return make_error(EEXIST, "the disk is already formatted as a rollfs volume ({})",
                         existing.error().to_string());
  }
  if (!is_unusable_volume && code != EMEDIUMTYPE) {
    co_return Failure(existing.error());
  }
  co_return std::nullopt;
}

}  // namespace

Task<Result<Superblock>> format_volume(Environment environment, BlockDevice& disk,
                                       FormatOptions options) {
  const std::vector<ProtocolVersion> versions = get_supported_versions(options.max_protocol);
  if (versions.empty()) {
    co_return make_error(EINVAL, "the maximum protocol version is below those of this binary: {}",
                         format_versions(kSupportedVersions));
  }
  Superblock superblock = CO_TRY(plan_volume(disk.get_size(), disk.get_sector_size(),
                                             options.format != 1, environment.random));
  superblock.has_acls = options.has_acls;
  superblock.device_identity = disk.get_identity();
  const auto existing =
      CO_TRY(co_await check_existing_volume(environment, disk, options.is_forced));
  CO_TRY(co_await acquire_unused_disk(environment, disk, existing));

  // A mount would otherwise use the backup of the partly overwritten volume.
  const Result<IntactSuperblock> previous = co_await read_intact_superblock(disk);
  const uint64_t backup_offset =
      previous ? previous->superblock.get_backup_offset().value_or(0) : 0;
  for (const uint64_t offset : {backup_offset, uint64_t{0}}) {
    CO_TRY(co_await disk.write(offset, {Buffer::copy_from({}, kSuperblockSize)},
                               Durability::kDurable));
  }
  CO_TRY(co_await write_empty_filesystem(environment, disk, superblock, options.root_user_id,
                                         options.root_group_id));
  CO_TRY(co_await write_initial_view(disk, superblock, versions.back()));
  // The backup alone would look like damage.
  CO_TRY(co_await disk.write(0, {Buffer::copy_from(encode_superblock(superblock))},
                             Durability::kDurable));
  CO_TRY(co_await write_superblock(disk, superblock));
  co_return superblock;
}

}  // namespace rollfs
