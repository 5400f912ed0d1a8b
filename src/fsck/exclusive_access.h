// Keeps nodes and other tools out of a volume while it is repaired.
#pragma once

#include "format/heartbeat.h"
#include "fsck/repair.h"
#include "membership/quarantine/redirecting_device.h"
#include "membership/view_store.h"
#include "runtime/task_scope.h"

namespace rollfs {

// Holds the reservation, and shows that it is alive by committing views, as a cold start does. If
// it stalls for the silence timeout, a node may take over; every write then fails.
class ExclusiveAccess {
 public:
  ExclusiveAccess(Environment environment, BlockDevice& disk, Superblock& superblock)
      : environment_(environment),
        disk_(disk),
        superblock_(superblock),
        store_(disk, superblock),
        tasks_(environment.loop) {}

  // Fences every former member, writes the superblock, which must have `is_under_repair`, and
  // replaces a damaged view record. Fails with EBUSY, having changed nothing, if the volume is in
  // use.
  // Gives the superblock a new secret if the disk may be a copy.
  Task<Result<>> acquire(RepairReport& report);
  // Protects `ranges`, and the writes to get_volume_disk() that may have been repeated, from late
  // writes. That disk must be idle. Reports the ranges for which no spare space is left.
  Task<Result<>> quarantine_ranges(std::vector<DiskRange> ranges, RepairReport& report);
  // Records a clean shutdown. Every log must be closed.
  Task<Result<>> release();

  [[nodiscard]] const View& get_view() const { return view_; }
  // The disk with the redirections of the view applied.
  [[nodiscard]] BlockDevice& get_volume_disk() { return volume_disk_; }

 private:
  Task<Result<>> load_view(RepairReport& report);
  void include_heartbeats(const std::vector<Heartbeat>& heartbeats);
  [[nodiscard]] bool needs_new_secret(std::optional<ReservationKey> previous_holder) const;
  Task<> record_repeated_write(DiskRange range);
  // Returns the ranges whose copies may have been repeated.
  Task<Result<std::vector<DiskRange>>> copy_moving_ranges();
  Task<Result<>> commit_view();
  Task<> run_keepalive();

  Environment environment_;
  BlockDevice& disk_;
  Superblock& superblock_;
  ViewStore store_;
  View view_;
  Mutex view_mutex_;  // Excludes the commits of run_keepalive().
  RedirectingDevice volume_disk_{environment_.loop, disk_,
                                 std::bind_front(&ExclusiveAccess::record_repeated_write, this)};
  std::vector<DiskRange> repeated_ranges_;
  bool is_view_lost_ = false;  // Both of its copies.
  bool is_releasing_ = false;
  WaitQueue release_requested_;
  TaskScope tasks_;
};

}  // namespace rollfs
