// The cluster simulation notices each callback that the filesystem would owe the kernel's caches.
#include "node/cluster_simulation.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

class MissingCallbackTest : public testing::TestWithParam<CacheCallback> {};

TEST_P(MissingCallbackTest, FailsASeedThatPassesWithTheCallback) {
  // Even seeds have none of the slow variants.
  for (uint64_t seed = 2; seed <= 1024; seed += 2) {
    if (const Result<uint64_t> result = run_kernel_cache_simulation(seed, GetParam()); !result) {
      const std::string& message = result.error().message;
      fmt::print(stderr, "seed {}: {}\n", seed, message.substr(0, message.find('\n')));
      EXPECT_OK(run_kernel_cache_simulation(seed, std::nullopt));
      return;
    }
  }
  ADD_FAILURE() << "no seed noticed the missing callback";
}

INSTANTIATE_TEST_SUITE_P(EachCallback, MissingCallbackTest,
                         testing::Values(CacheCallback::kRevokeAttributes,
                                         CacheCallback::kRevokeName, CacheCallback::kRevokeEntries,
                                         CacheCallback::kDropIdleReferences));

}  // namespace
}  // namespace rollfs
