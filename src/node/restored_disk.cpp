#include "node/restored_disk.h"

#include "membership/fencing.h"
#include "membership/write_superblock.h"

namespace rollfs {

Task<Result<>> stop_restored_volume(Environment environment, BlockDevice& disk,
                                    Superblock superblock) {
  const ReservationKey key = generate_reservation_key(environment.random);
  CO_TRY(co_await disk.register_key(key));
  superblock.is_under_repair = true;
  CO_TRY(co_await write_superblock(disk, superblock));
  std::vector<ReservationKey> keys = CO_TRY(co_await disk.read_keys());
  CO_TRY(co_await preempt_keys(environment.loop, disk, key, std::move(keys)));
  co_return make_error(kErrorCorrupt,
                       "fenced all nodes of volume {:x}, whose disk was restored while mounted; "
                       "unmount them and restore it again, or run `rollfs fsck --repair`",
                       superblock.volume_id);
}

}  // namespace rollfs
