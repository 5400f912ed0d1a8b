// Runs each fuzz target without libFuzzer. A target whose seeds are rejected would fuzz only the
// first check of its parser.
#include "fuzz_targets/fuzz_target.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

using FuzzSeedTest = testing::TestWithParam<FuzzTargetFactory>;

INSTANTIATE_TEST_SUITE_P(All, FuzzSeedTest,
                         testing::ValuesIn(list_fuzz_targets().begin(), list_fuzz_targets().end()),
                         [](const auto& test) { return std::string(test.param.name); });

TEST_P(FuzzSeedTest, AcceptsEverySeed) {
  const FuzzTarget target = GetParam().make_target();
  ASSERT_FALSE(target.seeds.empty());
  for (size_t index = 0; index < target.seeds.size(); ++index) {
    EXPECT_OK(target.run_input(target.seeds[index])) << "seed " << index;
  }
}

}  // namespace
}  // namespace rollfs
