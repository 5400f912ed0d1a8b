// The search for the highest rate that a filesystem sustains.
#pragma once

#include <functional>

#include "base/result.h"

namespace rollfs {

enum class TrialLength : uint8_t { kShort, kFull };

// Returns whether the filesystem met the criteria at `rate`. An error ends the search.
using CapacityTrial = std::function<Result<bool>(double rate, TrialLength length)>;

// Doubles or halves `initial_rate` and bisects to 5% with short trials, repeating one that fails
// once. Then runs full trials, each 15% slower than the previous, and returns the rate of the first
// that passes. Returns 0 if no short trial of at least 10 per second passes, or if 6 full trials
// fail.
Result<double> search_capacity(double initial_rate, const CapacityTrial& run_trial);

}  // namespace rollfs
