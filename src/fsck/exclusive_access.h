// Keeps nodes and other tools out of a volume while it is repaired.
#pragma once

#include "format/heartbeat.h"
#include "fsck/repair.h"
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
  // Gives the superblock a new secret if the disk is a copy.
  Task<Result<>> acquire(RepairReport& report);
  // Records a clean shutdown. Every log must be closed.
  Task<Result<>> release();

  [[nodiscard]] const View& get_view() const { return view_; }

 private:
  Task<Result<>> load_view(RepairReport& report);
  void include_heartbeats(const std::vector<Heartbeat>& heartbeats);
  Task<Result<>> commit_view();
  Task<> run_keepalive();

  Environment environment_;
  BlockDevice& disk_;
  Superblock& superblock_;
  ViewStore store_;
  View view_;
  bool is_view_lost_ = false;  // Both of its copies.
  bool is_releasing_ = false;
  WaitQueue release_requested_;
  TaskScope tasks_;
};

}  // namespace rollfs
