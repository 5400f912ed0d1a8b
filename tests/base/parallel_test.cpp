#include "base/parallel.h"

#include <gtest/gtest.h>

namespace rollfs {
namespace {

TEST(ParallelTest, CallsEachIndexOnce) {
  for (const size_t count : {0, 3, 100}) {
    std::vector<int> call_counts(count);
    run_on_threads(count, 4, [&](size_t index) { ++call_counts.at(index); });
    EXPECT_EQ(call_counts, std::vector<int>(count, 1));
  }
}

}  // namespace
}  // namespace rollfs
