// Faults of one node that start and end in a cycle.
#pragma once

#include <functional>
#include <thread>

#include "tools/cluster/cluster_directory.h"

namespace rollfs {

enum class PeriodicFaultKind : uint8_t { kPause, kIsolation };

struct DutyCycle {
  Duration fault_duration{};
  Duration gap_duration{};
};

// A thread repeats the fault until stop() or the destruction, both of which end it.
class PeriodicFault {
 public:
  // Returns once the first fault is in effect. The result does not refer to `cluster`.
  static Result<std::unique_ptr<PeriodicFault>> start(const ClusterDirectory& cluster,
                                                      NodeIndex index, PeriodicFaultKind kind,
                                                      DutyCycle cycle);
  // Returns the error that has ended the cycle early, if any.
  Result<> stop();

 private:
  using FaultSetter = std::function<Result<>(bool is_faulty)>;

  PeriodicFault(FaultSetter set_fault, DutyCycle cycle);

  Result<> result_;
  std::jthread thread_;
};

}  // namespace rollfs
