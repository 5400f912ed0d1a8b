#include "rpc/session_scheduler.h"

namespace rollfs {

SessionScheduler::SessionScheduler(EventLoop& loop) : loop_(loop), tasks_(loop) {
  tasks_.spawn_inline(run_flushes());
  tasks_.spawn_inline(run_ticks());
}

Task<> SessionScheduler::run_flushes() {
  while (true) {
    co_await flush_queue_.filled.wait();
    co_await loop_.wait_for_iteration_end();
    while (!flush_queue_.entries.empty()) {
      Client& client = *flush_queue_.entries.front().client;
      flush_queue_.entries.pop_front();
      client.flush_output();
    }
  }
}

Task<> SessionScheduler::run_ticks() {
  while (true) {
    while (tick_queue_.entries.empty()) {
      co_await tick_queue_.filled.wait();
    }
    const TimePoint now = loop_.get_time();
    co_await sleep_until(now + kTickInterval - now.time_since_epoch() % kTickInterval);
    for (auto next = tick_queue_.entries.begin(); next != tick_queue_.entries.end();) {
      if (Client::Entry& entry = *next++; !entry.client->handle_tick()) {
        entry.unlink();
      }
    }
  }
}

}  // namespace rollfs
