// The seeded random numbers and distributions of the workloads.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace rollfs {

// Returns a 64-bit value that is statistically independent for each (`key`, `index`).
constexpr uint64_t derive_key(uint64_t key, uint64_t index) {
  // The SplitMix64 finalizer.
  uint64_t value = key + ((index + 1) * 0x9e3779b97f4a7c15);
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111eb;
  return value ^ (value >> 31U);
}

// A generator that is cheap enough to construct for each operation.
class BenchRandom {
 public:
  explicit BenchRandom(uint64_t seed) : seed_(seed) {}

  uint64_t generate_key() { return derive_key(seed_, index_++); }
  // Returns a value in [0, limit).
  uint64_t generate_below(uint64_t limit) { return generate_key() % limit; }
  // Returns a value in [minimum, maximum].
  uint64_t generate_between(uint64_t minimum, uint64_t maximum) {
    return minimum + generate_below(maximum - minimum + 1);
  }
  // Returns a value in (0, 1).
  double generate_fraction();
  bool generate_bool(double probability) { return generate_fraction() < probability; }
  double generate_exponential(double mean);
  double generate_lognormal(double median, double mean);

 private:
  uint64_t seed_;
  uint64_t index_ = 0;
};

// Returns the quantile `fraction` of the log-uniform distribution over [minimum, maximum].
uint64_t get_log_uniform_quantile(uint64_t minimum, uint64_t maximum, double fraction);

// Rank r in [0, count) has a probability proportional to (r + 1) ^ -exponent.
class ZipfDistribution {
 public:
  ZipfDistribution(size_t count, double exponent);

  // Requires count > 0.
  size_t generate_rank(BenchRandom& random) const;

 private:
  std::vector<double> cumulative_weights_;
};

}  // namespace rollfs
