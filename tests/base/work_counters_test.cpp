#include "base/work_counters.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/slab_allocator.h"

namespace rollfs {
namespace {

TEST(WorkCountersTest, CountsAllocationsAndThreadsOfTheStandardLibrary) {
  constexpr uint64_t kCountPerCall = kCountsLibraryCalls ? 1 : 0;
  const uint64_t call_count = get_work_counters().malloc_calls;
  ::operator delete(::operator new(kMaxSlabBlockSize + 1));
  EXPECT_EQ(get_work_counters().malloc_calls, call_count + kCountPerCall);

  const uint64_t thread_count = get_created_thread_count();
  std::thread([] {}).join();
  EXPECT_EQ(get_created_thread_count(), thread_count + kCountPerCall);
}

}  // namespace
}  // namespace rollfs
