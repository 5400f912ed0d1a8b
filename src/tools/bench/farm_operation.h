// What the parts of the farm workload have in common.
#pragma once

#include <array>
#include <cmath>

#include "tools/bench/bench_mount.h"
#include "tools/bench/bench_random.h"

namespace rollfs {

enum class FarmPart : uint8_t { kScratch, kBackground, kFrames };

inline constexpr std::array<std::string_view, 3> kFarmPartNames = {"scratch", "background",
                                                                   "frames"};

// Latency is measured per kind.
enum class FarmKind : uint8_t {
  kLocalScratch,
  kSecondNodeScratch,
  kWriteOnlyScratch,
  kChmodScratch,
  kReopenedScratch,
  kLastingScratch,
  kOwnDirectoryScratch,
  kStat,
  kOpen,
  kAccess,
  kRead,
  kMappedRead,
  kAppend,
  kReaddir,
  kReadlink,
  kFrame,
  kSyncedFrame,
};

struct FarmKindInfo {
  FarmPart part;
  std::string_view name;
};

// Indexed by FarmKind.
inline constexpr std::array<FarmKindInfo, 17> kFarmKinds = {{
    {.part = FarmPart::kScratch, .name = "local"},
    {.part = FarmPart::kScratch, .name = "second_node"},
    {.part = FarmPart::kScratch, .name = "write_only"},
    {.part = FarmPart::kScratch, .name = "chmod"},
    {.part = FarmPart::kScratch, .name = "reopened"},
    {.part = FarmPart::kScratch, .name = "lasting"},
    {.part = FarmPart::kScratch, .name = "own_directory"},
    {.part = FarmPart::kBackground, .name = "stat"},
    {.part = FarmPart::kBackground, .name = "open"},
    {.part = FarmPart::kBackground, .name = "access"},
    {.part = FarmPart::kBackground, .name = "read"},
    {.part = FarmPart::kBackground, .name = "mapped_read"},
    {.part = FarmPart::kBackground, .name = "append"},
    {.part = FarmPart::kBackground, .name = "readdir"},
    {.part = FarmPart::kBackground, .name = "readlink"},
    {.part = FarmPart::kFrames, .name = "unsynced"},
    {.part = FarmPart::kFrames, .name = "synced"},
}};

// The resources of one operation.
struct FarmClient {
  BenchMount& mount;
  BenchRandom random;      // Determines every choice of the operation.
  MutableByteSpan buffer;  // kClientBufferSize bytes.
};

// Returns `value` * `scale`, rounded up.
inline uint64_t apply_scale(uint64_t value, double scale) {
  return static_cast<uint64_t>(std::ceil(static_cast<double>(value) * scale));
}

}  // namespace rollfs
