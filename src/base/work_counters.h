// Counts of the work that a thread has done, cheap enough for every request. Unlike times, they
// repeat on a busy or small machine.
#pragma once

#include <array>
#include <cstdint>

namespace rollfs {

struct WorkCounters {
  uint64_t coroutine_frames = 0;
  uint64_t malloc_calls = 0;  // Only if kCountsLibraryCalls.
  uint64_t loop_iterations = 0;
  uint64_t fuse_requests = 0;
  uint64_t offloaded_replies = 0;  // Those that ReplyWriters have taken.
  uint64_t peer_messages = 0;      // On any channel, before batching.
  // The messages to other nodes that are about one lock, by LockName::type.
  std::array<uint64_t, UINT8_MAX + 1> lock_messages{};
  uint64_t disk_reads = 0;
  uint64_t disk_cached_writes = 0;
  uint64_t disk_durable_writes = 0;
  uint64_t disk_flushes = 0;
  uint64_t disk_discards = 0;
  uint64_t disk_reservation_commands = 0;
};

// Those of the calling thread. In a daemon, the thread of the event loop does all of this work.
inline WorkCounters& get_work_counters() {
  static constinit thread_local WorkCounters counters;
  return counters;
}

// The sanitizers replace the same functions of the C library that the counters wrap.
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
inline constexpr bool kCountsLibraryCalls = false;
#else
inline constexpr bool kCountsLibraryCalls = true;
#endif

// Of the whole process. Zero unless kCountsLibraryCalls.
uint64_t get_created_thread_count();

}  // namespace rollfs
