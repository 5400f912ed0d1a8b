// What the code that meets damage tells the DamageMonitor.
#pragma once

#include "base/result.h"
#include "disk/block_device.h"
#include "format/file_types.h"

namespace rollfs {

struct DamageReport {
  RecordNumber inode = 0;  // 0 for a structure outside the files, which `key` then identifies.
  Error cause;
  uint64_t key = 0;         // The file block or hash key at which the failed read began.
  RecordNumber parent = 0;  // A directory that lists the inode, if the caller knows one.
};

// The `key` of damage that has falsified the quota counters.
inline constexpr uint32_t kQuotaDamageKey = UINT32_MAX - 1;

inline DamageReport make_quota_damage_report() {
  return {.cause = {kErrorCorrupt,
                    "the quota counters may be wrong; run `rollfs quota check --repair`"},
          .key = kQuotaDamageKey};
}

// True for a failed verification and for a medium error. Any other error can be temporary.
inline bool is_damage(const Error& error) {
  return error.code == kErrorCorrupt || error.code == kErrorMedium;
}

}  // namespace rollfs
