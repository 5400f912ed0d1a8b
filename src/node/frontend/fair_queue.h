// Orders the requests of an overloaded mount, so that one job cannot delay the others.
#pragma once

#include <array>
#include <functional>
#include <map>

#include "runtime/sync.h"
#include "runtime/task_scope.h"

namespace rollfs {

// Start-time fair queuing at two levels: among the jobs, and among the threads of each job. It
// starts requests for one time slice per poll of the reactor, and large transfers only within a
// window. Requests bypass it while it is empty. See journal/job-isolation.md.
class FairQueue {
 public:
  static constexpr size_t kMaxSmallSize = 128 * kKiB;
  static constexpr size_t kWindowSize = 32 * kMiB;

  struct Callbacks {
    std::function<uint32_t(uint32_t thread_id)> find_job;
    // False if transfers beyond the window would exceed a limit of memory.
    std::function<bool()> has_spare_memory;
  };

  // Occupies a part of the window while it exists, unless it stalls.
  class Transfer : public ListHook {
   public:
    Transfer(FairQueue& queue, size_t size);
    Transfer(const Transfer&) = delete;
    Transfer& operator=(const Transfer&) = delete;
    ~Transfer() { leave_window(); }

   private:
    friend class FairQueue;
    void leave_window();

    FairQueue& queue_;
    size_t size_;
    TimePoint start_time_;
  };

  FairQueue(EventLoop& loop, Callbacks callbacks) : loop_(loop), callbacks_(std::move(callbacks)) {}

  // Call when the kernel has no further request.
  void record_idle() { backlog_cost_ = 0; }
  // Call for each request, with the size of its data. After false, call wait_for_turn().
  [[nodiscard]] bool try_bypass(size_t size) {
    backlog_cost_ += get_cost(size);
    return backlog_cost_ <= kMaxBacklogCost && small_count_ == 0 &&
           (size <= kMaxSmallSize || has_free_window());
  }
  [[nodiscard]] bool has_free_window() const {
    return large_count_ == 0 && running_size_ < kWindowSize;
  }
  // No other large waiter starts for `pause` after it. May be cancelled.
  Task<> wait_for_turn(uint32_t thread_id, size_t size, Duration pause = {});

 private:
  static constexpr uint64_t kMaxBacklogCost = 80;

  // The virtual times until which callers have been served. A collision only affects the order.
  using TagTable = std::array<uint64_t, 2039>;

  struct Waiter : boost::intrusive::set_base_hook<AutoUnlinkMode> {
    uint64_t tag = 0;
    size_t size = 0;
    Duration pause{};
    WaitQueue started;

    bool operator<(const Waiter& other) const { return tag < other.tag; }
  };
  // The small or the large requests of one job.
  using Flow = boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>>;

  // In small requests.
  static uint64_t get_cost(size_t size) { return 1 + (size / (32 * kKiB)); }
  static uint64_t& get_tag(TagTable& tags, uint64_t key) { return tags[key % tags.size()]; }

  Task<> start_waiters();
  bool try_start_waiter(bool may_be_large);
  void remove_stalled_transfers(TimePoint now);

  EventLoop& loop_;
  Callbacks callbacks_;
  uint64_t backlog_cost_ = 0;  // Of the requests since record_idle().
  size_t small_count_ = 0;     // This and the next count the waiters.
  size_t large_count_ = 0;
  size_t running_size_ = 0;            // Of `transfers_`.
  IntrusiveList<Transfer> transfers_;  // Oldest first.
  TimePoint next_large_time_;
  std::map<uint64_t, Flow> flows_;
  uint64_t virtual_time_ = 0;
  WaitQueue changed_;
  TagTable flow_tags_{};
  TagTable flow_times_{};  // The virtual time among the threads of each flow.
  TagTable thread_tags_{};
  TaskScope starter_{loop_};
};

}  // namespace rollfs
