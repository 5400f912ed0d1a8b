#include "base/discardable_memory.h"

#include <sched.h>

#include <random>

#include "support/result_matchers.h"

namespace rollfs {
namespace {

constexpr size_t kUnitSize = DiscardableMemory::kUnitSize;
constexpr size_t kChunkSize = DiscardableMemory::kChunkSize;

Bytes generate_bytes(size_t size, uint32_t seed) {
  std::mt19937 random(seed);
  Bytes bytes(size);
  std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random()); });
  return bytes;
}

bool has_content(const DiscardableMemory::Copy& copy, ByteSpan expected) {
  return std::ranges::equal(copy.load().get_span(), expected);
}

class DiscardableMemoryTest : public testing::Test {
 protected:
  // The kernel batches the marks of MADV_FREE per CPU, and MADV_PAGEOUT sees only those of its own.
  void SetUp() override {
    ASSERT_EQ(::sched_getaffinity(0, sizeof(original_cpus_), &original_cpus_), 0);
    cpu_set_t cpus{};
    CPU_SET(::sched_getcpu(), &cpus);
    ASSERT_EQ(::sched_setaffinity(0, sizeof(cpus), &cpus), 0);
  }
  void TearDown() override { ::sched_setaffinity(0, sizeof(original_cpus_), &original_cpus_); }

  std::unique_ptr<DiscardableMemory> memory_ = DiscardableMemory::create(2 * kChunkSize).value();

 private:
  cpu_set_t original_cpus_{};
};

TEST_F(DiscardableMemoryTest, SplitsDataAtChunksAndReusesAChunkAfterItsLastCopy) {
  const Bytes data = generate_bytes(kChunkSize + kUnitSize, 1);
  DiscardableMemory::Copy first = memory_->store_prefix(data);
  ASSERT_TRUE(has_content(first, ByteSpan(data).first(kChunkSize)));
  const DiscardableMemory::Copy second = memory_->store_prefix(data);
  EXPECT_EQ(memory_->get_size(), 2 * kChunkSize);
  EXPECT_TRUE(memory_->store_prefix(data).empty());

  first = first.slice(3 * kUnitSize, kUnitSize);
  EXPECT_TRUE(memory_->store_prefix(data).empty());
  EXPECT_TRUE(has_content(first, ByteSpan(data).subspan(3 * kUnitSize, kUnitSize)));

  first = {};
  const Bytes new_data = generate_bytes(kUnitSize, 2);
  EXPECT_TRUE(has_content(memory_->store_prefix(new_data), new_data));
  EXPECT_TRUE(has_content(second, ByteSpan(data).first(kChunkSize)));
}

TEST_F(DiscardableMemoryTest, DetectsEachUnitThatTheKernelHasDiscarded) {
  // Unit 0 has only zeros, and each other one has a single byte that is not zero.
  Bytes data(kChunkSize);
  for (size_t unit = 1; unit < kChunkSize / kUnitSize; ++unit) {
    data[(unit * kUnitSize) + (unit * 8) + 7] = std::byte{1};
  }
  const DiscardableMemory::Copy full_chunk = memory_->store_prefix(data);
  const Bytes recent_data = generate_bytes(kUnitSize, 1);
  const DiscardableMemory::Copy open_chunk = memory_->store_prefix(recent_data);

  memory_->discard_chunks();
  EXPECT_TRUE(has_content(open_chunk, recent_data));
  EXPECT_TRUE(has_content(full_chunk.slice(0, kUnitSize), ByteSpan(data).first(kUnitSize)));
  size_t discarded_count = 0;
  for (size_t offset = kUnitSize; offset < kChunkSize; offset += kUnitSize) {
    const DiscardableMemory::Copy unit = full_chunk.slice(offset, kUnitSize);
    if (unit.load().empty()) {
      ++discarded_count;
    } else {
      EXPECT_TRUE(has_content(unit, ByteSpan(data).subspan(offset, kUnitSize))) << offset;
    }
  }
  EXPECT_GT(discarded_count, 0);
  EXPECT_TRUE(full_chunk.load().empty());
}

}  // namespace
}  // namespace rollfs
