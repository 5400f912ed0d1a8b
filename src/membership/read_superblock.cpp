#include "membership/read_superblock.h"

#include "format/view_codec.h"

namespace rollfs {
namespace {

// Whatever has replaced a volume overwrites the start of the disk, but may leave its backup.
Task<Result<bool>> has_first_view_header(BlockDevice& disk, const Superblock& superblock) {
  const uint64_t offset = superblock.get_view_offset(0);
  const Buffer sector = CO_TRY(co_await disk.read(offset, superblock.sector_size));
  co_return decode_view_record_header(sector.get_span(), superblock, offset).has_value();
}

// True if the first block has a partition table, a swap header, or data beyond its first sector.
Task<Result<bool>> has_foreign_data(BlockDevice& disk) {
  constexpr size_t kBootSectorSize = 512;
  const Buffer block = CO_TRY(co_await disk.read(0, kSuperblockSize));
  const std::string_view content = as_text(block.get_span());
  co_return content.substr(0, kBootSectorSize).ends_with("\x55\xaa") ||
      content.ends_with("SWAPSPACE2") ||
      content.find_first_not_of('\0', disk.get_sector_size()) != std::string_view::npos;
}

// The backup is written first, so it is only older than the primary after a late write to it.
Task<Result<std::optional<Superblock>>> read_newer_backup(BlockDevice& disk,
                                                          const Superblock& primary) {
  const Result<Superblock> backup =
      co_await read_superblock_copy(disk, primary.get_backup_offset().value_or(0));
  if (!backup || *backup == primary) {
    co_return std::nullopt;
  }
  const auto generations = CO_TRY(co_await read_superblock_generations(disk, primary));
  co_return generations[1] > generations[0] ? std::optional(*backup) : std::nullopt;
}

Task<Result<Superblock>> find_backup(BlockDevice& disk, Error primary_error) {
  for (const uint64_t offset : list_backup_offsets(disk.get_sector_size())) {
    const Result<Superblock> backup = co_await read_superblock_copy(disk, offset);
    if (backup && backup->get_backup_offset() == offset) {
      const bool is_current = CO_TRY(co_await has_first_view_header(disk, *backup));
      if (is_current) {
        co_return backup;
      }
    }
  }
  co_return make_error(primary_error.code, "{}, and there is no usable backup superblock",
                       primary_error.to_string());
}

}  // namespace

Task<Result<Superblock>> read_superblock_copy(BlockDevice& disk, uint64_t offset) {
  if (disk.get_size() < offset + kSuperblockSize) {
    co_return make_error(EMEDIUMTYPE, "not a rollfs volume: the disk has only {} bytes",
                         disk.get_size());
  }
  const Buffer bytes = CO_TRY(co_await disk.read(offset, kSuperblockSize));
  const Superblock superblock = CO_TRY(decode_superblock(bytes.get_span()));
  if (superblock.volume_size > disk.get_size() ||
      superblock.sector_size != disk.get_sector_size()) {
    co_return make_error(
        EINVAL, "the volume has {} bytes in sectors of {}, but the disk has {} in sectors of {}",
        superblock.volume_size, superblock.sector_size, disk.get_size(), disk.get_sector_size());
  }
  co_return superblock;
}

Task<Result<std::array<uint64_t, 2>>> read_superblock_generations(BlockDevice& disk,
                                                                  const Superblock& layout) {
  const std::array<uint64_t, 2> offsets{0, layout.get_backup_offset().value_or(0)};
  std::array<uint64_t, 2> generations{};
  for (size_t index = 0; index < offsets.size(); ++index) {
    const Result<Buffer> block = co_await disk.read(offsets.at(index), kSuperblockSize);
    if (block) {
      generations.at(index) = decode_superblock_generation(block->get_span(), layout.volume_id);
    } else if (block.error().code != kErrorMedium) {
      co_return Failure(block.error());
    }
  }
  co_return generations;
}

Task<Result<IntactSuperblock>> read_intact_superblock(BlockDevice& disk) {
  const Result<Superblock> primary = co_await read_superblock_copy(disk, 0);
  if (primary) {
    const std::optional<Superblock> backup = CO_TRY(co_await read_newer_backup(disk, *primary));
    co_return IntactSuperblock{backup.value_or(*primary)};
  }
  const Error& error = primary.error();
  if (error.code != kErrorCorrupt && error.code != EMEDIUMTYPE && error.code != kErrorMedium) {
    co_return Failure(error);
  }
  const Superblock backup = CO_TRY(co_await find_backup(disk, error));
  co_return IntactSuperblock{backup, error};
}

Task<Result<Superblock>> read_superblock(BlockDevice& disk) {
  const auto [superblock, damage] = CO_TRY(co_await read_intact_superblock(disk));
  if (damage && damage->code == EMEDIUMTYPE) {
    const bool is_foreign = CO_TRY(co_await has_foreign_data(disk));
    if (is_foreign) {
      co_return make_error(EMEDIUMTYPE,
                           "not a rollfs volume: other data has replaced the superblock of volume "
                           "{:x}; `rollfs fsck --repair` restores it",
                           superblock.volume_id);
    }
  }
  if (superblock.is_under_repair) {
    co_return make_error(kErrorCorrupt,
                         "the repair of volume {:x} has not finished; wait for it, or run "
                         "`rollfs fsck --repair` again",
                         superblock.volume_id);
  }
  co_return superblock;
}

}  // namespace rollfs
