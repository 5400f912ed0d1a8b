#include "node/admin/disk_check.h"

#include <algorithm>

#include "membership/fencing.h"
#include "membership/read_superblock.h"
#include "membership/volume_state.h"
#include "node/admin/disk_copy.h"

namespace rollfs {
namespace {

// The upper half of the key of a check, by which a later check recognizes it.
constexpr uint64_t kKeyPrefix = 0x7266'636b;
constexpr int kKeyPrefixShift = 32;

Task<Result<>> check_unused(Environment environment, BlockDevice& disk) {
  const Result<Superblock> superblock = co_await read_superblock(disk);
  if (superblock) {
    const bool is_in_use = CO_TRY(co_await is_volume_in_use(environment, disk, *superblock));
    if (is_in_use) {
      co_return make_error(EBUSY, "volume {:x} is in use; unmount it on every node first",
                           superblock->volume_id);
    }
    // With the reservation of the check, a mount would take a copy for the original.
    co_return co_await refuse_copy(environment, disk, *superblock);
  }
  if (superblock.error().code != EMEDIUMTYPE) {
    co_return Failure(superblock.error());
  }
  const std::vector<ReservationKey> keys = CO_TRY(co_await disk.read_keys());
  for (const ReservationKey key : keys) {
    if (key >> kKeyPrefixShift != kKeyPrefix) {
      co_return make_error(EBUSY, "other software may be using the disk: key {:#x} is registered",
                           key);
    }
  }
  co_return {};
}

// No mounted node changes the first sector, so writing it back is harmless.
Task<Result<>> rewrite_first_sector(BlockDevice& disk) {
  const Buffer sector = CO_TRY(co_await disk.read(0, disk.get_sector_size()));
  co_return co_await disk.write(0, {sector}, Durability::kDurable);
}

// Another initiator must hold the reservation.
Task<Result<>> check_unregistered_write(BlockDevice& disk, ReservationKey key) {
  CO_TRY(co_await disk.unregister_key());
  const Result<> result = co_await rewrite_first_sector(disk);
  if (result) {
    co_return make_error(EOPNOTSUPP, "the disk accepted a write from an unregistered host");
  }
  if (result.error().code != kErrorFenced) {
    co_return result;
  }
  CO_TRY(co_await disk.register_key(key));
  co_return co_await rewrite_first_sector(disk);
}

Task<Result<>> check_takeover(BlockDevice& disk, ReservationKey key,
                              std::optional<ReservationKey> holder) {
  const bool is_holder = CO_TRY(co_await acquire_reservation(disk, key, holder));
  if (!is_holder) {
    co_return make_error(EOPNOTSUPP, "key {:#x} did not obtain the reservation", key);
  }
  const std::vector<ReservationKey> keys = CO_TRY(co_await disk.read_keys());
  if (holder && std::ranges::count(keys, *holder) > 0) {
    co_return make_error(EOPNOTSUPP, "key {:#x} is registered after its preemption", *holder);
  }
  co_return co_await rewrite_first_sector(disk);
}

}  // namespace

Task<Result<DiskCheckReport>> check_disk(Environment environment, BlockDevice& disk) {
  DiskCheckReport report;
  // Read first: a node that mounts during the check replaces this holder, and is not preempted.
  report.previous_holder = CO_TRY(co_await disk.read_reservation());
  CO_TRY(co_await check_unused(environment, disk));
  const ReservationKey key =
      (kKeyPrefix << kKeyPrefixShift) | environment.random.generate_below(UINT32_MAX);
  CO_TRY(co_await disk.register_key(key));

  const std::optional<ReservationKey> holder = CO_TRY(co_await disk.read_reservation());
  if (holder != key && holder != report.previous_holder) {
    CO_TRY(co_await disk.unregister_key());
    co_return make_error(EBUSY, "another host has just reserved the disk");
  }
  report.has_tested_other_host = holder && holder != key;
  if (report.has_tested_other_host) {
    CO_TRY(co_await check_unregistered_write(disk, key));
  }
  CO_TRY(co_await check_takeover(disk, key, holder == key ? std::nullopt : holder));
  report.holder = key;
  co_return report;
}

}  // namespace rollfs
