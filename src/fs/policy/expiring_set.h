// A set of record numbers, each of which leaves it a fixed time after its last insertion.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "format/file_types.h"
#include "runtime/event_loop.h"

namespace rollfs {

class ExpiringSet {
 public:
  ExpiringSet(EventLoop& loop, Duration lifetime) : loop_(loop), lifetime_(lifetime) {}

  void insert(RecordNumber number) {
    const TimePoint now = loop_.get_time();
    if (now >= next_sweep_time_) {
      erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= now; });
      next_sweep_time_ = now + lifetime_;
    }
    expiry_times_[number] = now + lifetime_;
  }

  void erase(RecordNumber number) { expiry_times_.erase(number); }

  [[nodiscard]] bool contains(RecordNumber number) const {
    const auto entry = expiry_times_.find(number);
    return entry != expiry_times_.end() && loop_.get_time() < entry->second;
  }

 private:
  EventLoop& loop_;
  Duration lifetime_;
  boost::unordered_flat_map<RecordNumber, TimePoint> expiry_times_;
  TimePoint next_sweep_time_;
};

}  // namespace rollfs
