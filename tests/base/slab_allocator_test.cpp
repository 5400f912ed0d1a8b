#include "base/slab_allocator.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <random>
#include <thread>

#include "base/bytes.h"
#include "base/units.h"
#include "base/work_counters.h"

namespace rollfs {
namespace {

class SlabAllocatorTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!kCountsLibraryCalls) {
      GTEST_SKIP() << "the sanitizer replaces operator new";
    }
    enable_slab_allocator();
  }
};

size_t get_heap_size() { return ::mallinfo2().uordblks; }

TEST_F(SlabAllocatorTest, KeepsAllocationsOfEverySizeAlignedAndDisjoint) {
  std::mt19937 random(1);
  std::vector<Bytes> allocations(20'000);
  for (int step = 0; step < 200'000; ++step) {
    const size_t index = random() % allocations.size();
    const auto fill_byte = static_cast<std::byte>(index);
    Bytes& bytes = allocations[index];
    ASSERT_EQ(std::ranges::count(bytes, fill_byte), bytes.size());
    // The phases make the slabs of the larger sizes empty again.
    const size_t max_size = step / 70'000 == 1 ? 100 : kMaxSlabBlockSize + 100;
    bytes = Bytes(random() % max_size, fill_byte);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(bytes.data()) % alignof(std::max_align_t), 0);
  }
}

TEST_F(SlabAllocatorTest, AllocatesSmallObjectsWithoutMalloc) {
  const uint64_t call_count = get_work_counters().malloc_calls;
  for (size_t size = 1; size <= kMaxSlabBlockSize + 1; ++size) {
    ::operator delete(::operator new(size));
  }
  EXPECT_EQ(get_work_counters().malloc_calls, call_count + 1);
}

TEST_F(SlabAllocatorTest, ReturnsEmptySlabsToTheHeap) {
  const size_t initial_size = get_heap_size();
  {
    const std::vector<Bytes> allocations(32 * kMiB / 200, Bytes(200));
    EXPECT_GT(get_heap_size(), initial_size + (16 * kMiB));
  }
  EXPECT_LT(get_heap_size(), initial_size + (2 * kMiB));
}

TEST_F(SlabAllocatorTest, ReusesBlocksThatOtherThreadsFreeConcurrently) {
  const size_t initial_size = get_heap_size();
  for (int round = 0; round < 100; ++round) {
    std::array<std::jthread, 2> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread(
          [allocations = std::vector<Bytes>(2'000, Bytes(200))]() mutable { allocations.clear(); });
    }
  }
  EXPECT_LT(get_heap_size(), initial_size + (2 * kMiB));
}

}  // namespace
}  // namespace rollfs
