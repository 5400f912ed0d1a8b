// Why a member has lost its duties or its membership. Views store these values.
#pragma once

#include <cstdint>
#include <string>

namespace rollfs {

enum class LagCause : uint8_t { kNone = 0, kSlowDisk = 1, kSlowProcess = 2, kSlowLink = 3 };

enum class EvictionCause : uint8_t {
  kProcessDead = 0,
  kSilent = 1,
  kDiskLost = 2,
  kLinkFailed = 3,
  kKeyRemoved = 4,
  kReplaced = 5,   // Its next incarnation asked to join.
  kRequested = 6,  // By an operator.
  kSlowDisk = 7,
  kMostlyStopped = 8,
  kFlappingLink = 9,
  kStuck = 10,
  kDeadlock = 11,
};

// The latest eviction of a node.
struct EvictionRecord {
  std::string node_name;
  uint64_t epoch = 0;  // Of the view that evicted it.
  EvictionCause cause = EvictionCause::kProcessDead;

  bool operator==(const EvictionRecord&) const = default;
};

inline constexpr size_t kMaxEvictionRecordCount = 12;

}  // namespace rollfs
