#include "fsck/group_headers.h"

namespace rollfs {

Task<Result<>> read_group_header(CheckContext& context, GroupIndex group) {
  const Superblock& superblock = context.superblock;
  const auto primary =
      CO_TRY(co_await context.reader.read_sectors(superblock.get_group_offset(group), 1)).front();
  const auto copy =
      CO_TRY(co_await context.reader.read_sectors(get_header_copy_offset(superblock, group), 1))
          .front();
  const GroupHeader header = CO_TRY(choose_group_header(primary, copy, superblock));
  GroupState& state = context.groups[group];
  state.header = header;
  const auto check_sector = [&](const Result<Metadata>& sector) {
    if (!sector || decode_group_header(*sector, superblock) != header) {
      state.header_damage = sector ? Error{kErrorCorrupt, "stale or malformed"} : sector.error();
    }
  };
  check_sector(primary);
  if (header.has_copy) {
    check_sector(copy);
  }
  co_return {};
}

}  // namespace rollfs
