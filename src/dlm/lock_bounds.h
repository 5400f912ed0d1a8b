// Upper bounds on the modes that this node has recently requested.
#pragma once

#include <bitset>
#include <boost/container/deque.hpp>
#include <optional>

#include "dlm/lock_manager.h"
#include "dlm/lock_table.h"

namespace rollfs {

// Locks of one type with consecutive numbers.
struct LockNameRange {
  LockName first;
  uint64_t size = 0;

  void visit_names(const auto& visit) const {
    for (uint64_t offset = 0; offset < size; ++offset) {
      visit(LockName{first.type, first.number + offset});
    }
  }

  bool operator==(const LockNameRange&) const = default;
};

// A bound outlasts the release of its lock, so the backups need no update for the next acquisition.
// It applies to one lock or to an aligned range. A transient type always gets a range. Other types
// get one in a write mode, which excludes the readers of other locks, only if this node first reads
// and then changes many locks of the range, as `rm -r` does.
class LockBounds {
 public:
  static constexpr uint64_t kRangeSize = 128;
  // The last of this many uncovered read requests in a range raises the bound of the range.
  static constexpr uint8_t kMissesPerRange = 3;
  // The same for write requests in a range that has a bound in a read mode.
  static constexpr uint8_t kWriteMissesPerRange = 8;

  struct Coverage {
    uint64_t sequence = 0;       // The replicas cover the request from this mirror update on.
    LockNameRange raised_range;  // Empty if a bound covered the request already.
  };

  struct Expiry {
    LockNameRange lowered_range;  // Empty if the bound is unchanged.
    LockMode previous_mode = LockMode::kNull;
  };

  explicit LockBounds(const LockManagerOptions& options);

  [[nodiscard]] Duration get_period() const { return period_; }
  // Returns kNull if `name` has no bound.
  [[nodiscard]] LockMode get_mode(LockName name) const;
  // The caller includes the raised range in the update with `next_sequence`.
  Coverage cover_request(LockName name, LockMode mode, uint64_t next_sequence, TimePoint now);

  // Returns when the oldest period ends, which is at once while too many locks have a bound.
  [[nodiscard]] std::optional<TimePoint> get_period_end() const;
  // Lowers the bound with the oldest period to the requests that it covered in that period.
  Expiry end_period(TimePoint now);

  // Returns the range of each bound. Two can overlap.
  [[nodiscard]] std::vector<LockNameRange> list_ranges() const;
  // Replaces Coverage::sequence for one of those ranges.
  void set_sequence(LockNameRange range, uint64_t sequence) {
    bounds_.at(range).sequence = sequence;
  }

 private:
  struct Bound {
    uint64_t sequence = 0;
    LockMode mode = LockMode::kNull;            // kNull while a range only counts its misses.
    LockMode requested_mode = LockMode::kNull;  // The join of the requests in the current period.
    uint8_t miss_count = 0;
    uint8_t write_miss_count = 0;  // In the current period.
  };

  struct Period {
    LockNameRange range;
    TimePoint end_time;
  };

  struct RangeHash {
    size_t operator()(LockNameRange range) const {
      return hash_lock_name(range.first) + range.size;
    }
  };

  Bound& open_bound(LockNameRange range, TimePoint now);
  // Returns the range whose bound must rise for a request that no bound covers.
  LockNameRange record_miss(LockName name, LockMode mode, TimePoint now);

  std::bitset<256> transient_types_;
  Duration period_;
  size_t max_lock_count_;
  size_t lock_count_ = 0;  // The total size of the ranges whose mode is not kNull.
  boost::unordered_flat_map<LockNameRange, Bound, RangeHash> bounds_;
  boost::container::deque<Period> periods_;  // One per entry of `bounds_`, oldest first.
};

}  // namespace rollfs
