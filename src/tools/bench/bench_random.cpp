#include "tools/bench/bench_random.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace rollfs {

double BenchRandom::generate_fraction() {
  return (static_cast<double>(generate_key() >> 12U) + 0.5) * 0x1p-52;
}

double BenchRandom::generate_exponential(double mean) {
  return -mean * std::log(generate_fraction());
}

double BenchRandom::generate_lognormal(double median, double mean) {
  // The Box-Muller transform.
  const double radius = std::sqrt(generate_exponential(2));
  const double normal = radius * std::cos(2 * std::numbers::pi * generate_fraction());
  return median * std::exp(std::sqrt(2 * std::log(mean / median)) * normal);
}

uint64_t get_log_uniform_quantile(uint64_t minimum, uint64_t maximum, double fraction) {
  const double ratio = static_cast<double>(maximum) / static_cast<double>(minimum);
  return static_cast<uint64_t>(static_cast<double>(minimum) * std::pow(ratio, fraction));
}

ZipfDistribution::ZipfDistribution(size_t count, double exponent) {
  double total_weight = 0;
  for (size_t rank = 0; rank < count; ++rank) {
    total_weight += std::pow(static_cast<double>(rank + 1), -exponent);
    cumulative_weights_.push_back(total_weight);
  }
}

size_t ZipfDistribution::generate_rank(BenchRandom& random) const {
  const double weight = random.generate_fraction() * cumulative_weights_.back();
  return static_cast<size_t>(std::ranges::lower_bound(cumulative_weights_, weight) -
                             cumulative_weights_.begin());
}

}  // namespace rollfs
