#include "fsck/live_volume.h"

#include "membership/quarantine/redirecting_device.h"
#include "membership/read_superblock.h"
#include "membership/volume_state.h"

namespace rollfs {

Task<Result<>> read_live_volume(EventLoop& loop, BlockDevice& disk, LiveVolumeReader read_volume) {
  constexpr int kMaxAttemptCount = 8;
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    const Superblock superblock = CO_TRY(co_await read_superblock(disk));
    const View view = CO_TRY(co_await read_current_view(disk, superblock));
    RedirectingDevice volume_disk(loop, disk, view.quarantine);
    Result<> result = co_await read_volume(volume_disk, superblock, view);
    const Superblock final_superblock = CO_TRY(co_await read_superblock(disk));
    const View final_view = CO_TRY(co_await read_current_view(disk, final_superblock));
    if (final_superblock.group_count == superblock.group_count &&
        final_view.quarantine.redirections == view.quarantine.redirections) {
      co_return result;
    }
  }
  co_return make_error(EAGAIN, "the volume has grown or moved metadata during each of {} attempts",
                       kMaxAttemptCount);
}

}  // namespace rollfs
