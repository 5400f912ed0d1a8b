#include "tools/bench/capacity_search.h"

#include <cmath>

namespace rollfs {
namespace {

constexpr double kMinimumRate = 10;
constexpr double kResolution = 1.05;
constexpr double kFullTrialReduction = 0.85;
constexpr int kShortTrialAttemptCount = 2;
constexpr int kMaximumFullTrialCount = 6;

}  // namespace

Result<double> search_capacity(double initial_rate, const CapacityTrial& run_trial) {
  double passing_rate = 0;
  double failing_rate = INFINITY;
  double rate = std::fmax(initial_rate, kMinimumRate);
  while (rate >= kMinimumRate && failing_rate > (passing_rate * kResolution) + 1) {
    // Cold caches or the split of a directory can fail a short trial, but not a full one.
    bool has_passed = false;
    for (int count = 0; count < kShortTrialAttemptCount && !has_passed; ++count) {
      has_passed = TRY(run_trial(rate, TrialLength::kShort));
    }
    (has_passed ? passing_rate : failing_rate) = rate;
    rate = std::isinf(failing_rate) ? 2 * rate : std::round((passing_rate + failing_rate) / 2);
  }
  for (int count = 0; count < kMaximumFullTrialCount && passing_rate >= kMinimumRate; ++count) {
    const bool has_passed = TRY(run_trial(passing_rate, TrialLength::kFull));
    if (has_passed) {
      return passing_rate;
    }
    passing_rate = std::round(passing_rate * kFullTrialReduction);
  }
  return 0.0;
}

}  // namespace rollfs
