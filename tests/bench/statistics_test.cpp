// Tests of the distributions, the histogram, the backlog verdict and the capacity search.
#include <algorithm>
#include <numeric>

#include "support/result_matchers.h"
#include "tools/bench/capacity_search.h"
#include "tools/bench/farm_assets.h"
#include "tools/bench/farm_scratch.h"
#include "tools/bench/latency_histogram.h"
#include "tools/bench/node_sampler.h"

namespace rollfs {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

TEST(LatencyHistogramTest, RoundsPercentilesUpWithinResolution) {
  LatencyHistogram even;
  LatencyHistogram odd;
  for (int index = 1; index <= 10'000; ++index) {
    (index % 2 == 0 ? even : odd).record(index * 10us);
  }
  odd.merge(even);
  const LatencySummary summary = odd.summarize();
  EXPECT_EQ(summary.count, 10'000);
  EXPECT_THAT(summary.p50, AllOf(Ge(50ms), Le(50'800us)));
  EXPECT_THAT(summary.p99, AllOf(Ge(99ms), Le(100ms)));
  EXPECT_THAT(summary.p999, AllOf(Ge(99'900us), Le(100ms)));
  EXPECT_EQ(summary.maximum, 100ms);
}

TEST(LatencyHistogramTest, AcceptsNoSamplesAndExtremeSamples) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.summarize().p99, 0ns);
  histogram.record(0ns);
  histogram.record(1000h);
  EXPECT_EQ(histogram.summarize().p50, 1us);
  EXPECT_EQ(histogram.summarize().maximum, 1000h);
}

TEST(DistributionTest, ScratchSizesHaveSpecifiedMedianAndMean) {
  BenchRandom random(1);
  std::vector<uint64_t> sizes(200'000);
  std::ranges::generate(sizes, [&] { return generate_scratch_size(random); });
  std::ranges::sort(sizes);
  EXPECT_EQ(sizes.front(), 4 * kKiB);
  EXPECT_EQ(sizes.back(), kMiB);
  EXPECT_NEAR(sizes[sizes.size() / 2], 16 * kKiB, 300);
  EXPECT_NEAR(std::accumulate(sizes.begin(), sizes.end(), 0.0) / sizes.size(), 40 * kKiB, kKiB);
}

TEST(DistributionTest, ZipfFrequencyFollowsExponent) {
  BenchRandom random(1);
  const ZipfDistribution distribution(100, 0.9);
  std::vector<double> counts(100);
  for (int index = 0; index < 200'000; ++index) {
    ++counts.at(distribution.generate_rank(random));
  }
  EXPECT_NEAR(counts[0] / counts[9], std::pow(10, 0.9), 0.4);
  EXPECT_GT(counts[99], 0);
}

TEST(DistributionTest, AssetTreeHasSpecifiedShape) {
  const AssetTree tree(/*seed=*/1, /*scale=*/1);
  const auto count_assets_below = [&](uint64_t size) {
    return std::ranges::count_if(tree.get_assets(), [&](auto asset) { return asset.size < size; });
  };
  EXPECT_EQ(tree.get_assets().size(), 20'000);
  EXPECT_NEAR(tree.get_total_size(), 15e9, 0.1e9);
  EXPECT_EQ(count_assets_below(16 * kKiB), 14'000);
  EXPECT_EQ(count_assets_below(10 * kMiB), 19'800);
  for (const AssetTree::Directory& directory : tree.get_directories()) {
    EXPECT_THAT(directory.asset_count + 1, AllOf(Ge(100), Le(2000)));
    EXPECT_THAT(std::ranges::count(directory.path, '/') + 2, AllOf(Ge(6), Le(10)));
  }
}

TEST(BacklogTest, DistinguishesNoiseFromGrowth) {
  std::vector<uint64_t> noisy;
  std::vector<uint64_t> growing;
  for (uint64_t second = 0; second < 300; ++second) {
    noisy.push_back(3208 + (second % 7 * 50) + (second == 299 ? 20'000 : 0));
    growing.push_back(3208 + (5 * second));
  }
  EXPECT_EQ(is_backlog_flat(noisy, 5000), true);
  EXPECT_EQ(is_backlog_flat(growing, 5000), false);
  EXPECT_EQ(is_backlog_flat({1, 1000, 2000}, 5000), std::nullopt);
}

double search_with_limits(double short_limit, double full_limit) {
  return search_capacity(5000,
                         [&](double rate, TrialLength length) -> Result<bool> {
                           return rate <=
                                  (length == TrialLength::kShort ? short_limit : full_limit);
                         })
      .value();
}

TEST(CapacitySearchTest, FindsLimitAboveAndBelowInitialRate) {
  EXPECT_THAT(search_with_limits(43'000, 43'000), AllOf(Ge(43'000 / 1.05), Le(43'000)));
  EXPECT_THAT(search_with_limits(700, 700), AllOf(Ge(700 / 1.05), Le(700)));
}

TEST(CapacitySearchTest, ReturnsOnlyRateThatPassedFullTrial) {
  EXPECT_THAT(search_with_limits(43'000, 30'000), AllOf(Ge(30'000 * 0.85), Le(30'000)));
  EXPECT_EQ(search_with_limits(43'000, 0), 0);
  EXPECT_EQ(search_with_limits(0, 0), 0);
}

TEST(CapacitySearchTest, ColdStartDoesNotLimitTheResult) {
  bool is_warm = false;
  const auto run_trial = [&](double rate, TrialLength) -> Result<bool> {
    return std::exchange(is_warm, true) && rate <= 20'000;
  };
  EXPECT_EQ(search_capacity(5000, run_trial).value(), 20'000);
}

TEST(CapacitySearchTest, PropagatesError) {
  const auto fail = [](double, TrialLength) -> Result<bool> { return make_error(ENOSPC); };
  EXPECT_EQ(get_error_code(search_capacity(5000, fail)), ENOSPC);
}

}  // namespace
}  // namespace rollfs
