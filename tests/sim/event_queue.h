// Simulated time and the events scheduled in it.
#pragma once

#include <algorithm>
#include <functional>
#include <tuple>
#include <vector>

#include "base/units.h"

namespace rollfs {

// Times count from the start of the simulation. Events of equal time run in FIFO order.
class EventQueue {
 public:
  [[nodiscard]] Duration get_time() const { return time_; }
  void advance_to(Duration time) { time_ = std::max(time_, time); }

  void schedule_event(Duration time, std::function<void()> action) {
    heap_.push_back({time, next_sequence_++, std::move(action)});
    std::ranges::push_heap(heap_, is_later);
  }

  [[nodiscard]] Duration get_next_event_time() const {
    return heap_.empty() ? Duration::max() : heap_.front().time;
  }

  void run_due_events() {
    while (get_next_event_time() <= time_) {
      std::ranges::pop_heap(heap_, is_later);
      const std::function<void()> action = std::move(heap_.back().action);
      heap_.pop_back();
      action();
    }
  }

 private:
  struct Event {
    Duration time;
    uint64_t sequence;
    std::function<void()> action;
  };

  static bool is_later(const Event& left, const Event& right) {
    return std::tie(left.time, left.sequence) > std::tie(right.time, right.sequence);
  }

  Duration time_{};
  uint64_t next_sequence_ = 0;
  std::vector<Event> heap_;
};

}  // namespace rollfs
