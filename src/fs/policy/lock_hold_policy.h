// Gives a lock a minimum hold time while it alternates between one busy writer and busy readers,
// so that each transfer serves many operations. See journal/readers-beside-writers.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "dlm/lock_pin.h"
#include "fs/volume.h"

namespace rollfs {

// For the locks of one type. A hold starts at the grant, so it never delays an occasional request.
class LockHoldPolicy {
 public:
  static constexpr Duration kWriterHoldDuration = 20ms;
  static constexpr Duration kReaderHoldDuration = 8ms;
  // A lock is busy while the gaps between its uses are shorter. A longer one ends a hold.
  static constexpr Duration kIdleTimeout = 5ms;

  LockHoldPolicy(Volume& volume, LockType type)
      : volume_(volume), type_(type), tasks_(volume.get_loop()) {}

  // As Volume::lock().
  Task<Result<LockGuard>> acquire(RecordNumber number, LockMode mode) {
    return locks_.empty() ? volume_.lock(type_, number, mode) : acquire_and_record(number, mode);
  }
  // Call at the start of a downconversion. Only the next grant after that can start a hold.
  void record_loss(RecordNumber number);

 private:
  struct LostLock {
    TimePoint loss_time;
    TimePoint last_use_time;
    bool is_lost = false;  // Until the next grant.
    // The consecutive grants in `awaited_mode` that were requested while the lock was busy.
    uint32_t busy_grant_count = 0;
    LockMode awaited_mode = LockMode::kNull;
    std::unique_ptr<LockPin> pin;
  };

  Task<Result<LockGuard>> acquire_and_record(RecordNumber number, LockMode mode);
  Task<Result<LockGuard>> wait_and_hold(RecordNumber number, LockMode mode);
  Task<> run_hold(RecordNumber number, TimePoint end_time);
  Task<> run_cleanup();

  Volume& volume_;
  LockType type_;
  boost::unordered_flat_map<RecordNumber, LostLock> locks_;  // Those that were lost recently.
  bool is_cleaning_ = false;
  TaskScope tasks_;
};

}  // namespace rollfs
