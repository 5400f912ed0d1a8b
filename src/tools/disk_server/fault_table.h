// The injected faults that are in effect for each initiator label.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "base/units.h"

namespace rollfs {

struct InitiatorFaults {
  TimePoint pause_end = TimePoint::min();
  bool is_disk_lost = false;
  uint64_t scaled_error_rate = 0;  // The probability times kErrorRateScale.
  Duration path_latency{};
};

class FaultTable {
 public:
  static constexpr size_t kMaxLabelCount = 4096;

  [[nodiscard]] bool has_capacity_for(const std::string& label) const {
    return faults_by_label_.size() < kMaxLabelCount || faults_by_label_.contains(label);
  }

  // The entry of the empty label applies to every initiator.
  InitiatorFaults& get_entry(const std::string& label) { return faults_by_label_[label]; }

  // Returns the combination of the faults of `label` and those of every initiator.
  [[nodiscard]] InitiatorFaults get_effective_faults(const std::string& label) const {
    const InitiatorFaults common = find_entry({});
    const InitiatorFaults own = find_entry(label);
    return {std::max(common.pause_end, own.pause_end), common.is_disk_lost || own.is_disk_lost,
            std::max(common.scaled_error_rate, own.scaled_error_rate),
            std::max(common.path_latency, own.path_latency)};
  }

 private:
  [[nodiscard]] InitiatorFaults find_entry(const std::string& label) const {
    const auto entry = faults_by_label_.find(label);
    return entry == faults_by_label_.end() ? InitiatorFaults() : entry->second;
  }

  std::map<std::string, InitiatorFaults> faults_by_label_;
};

}  // namespace rollfs
