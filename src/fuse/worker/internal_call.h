// Tells the requests that the daemon's own threads cause from those of programs.
#pragma once

#include <cstdint>
#include <optional>

#include "fuse/protocol/node_id.h"

namespace rollfs {

// Prescribes the reply to each LOOKUP of a thread, if the table has `inode` under that name. Any
// other LOOKUP gets EINTR, which changes no dentry.
struct LookupOverride {
  enum class Kind : uint8_t {
    kFound,
    kAbsent,
    kLockProbe,  // Of an unused name. Shows that no rename holds `inode` in that directory.
  };

  KernelInodeId inode = 0;
  Kind kind = Kind::kFound;
};

// Marks its thread while that makes calls through the mount, for which other requests wait.
class InternalCall {
 public:
  explicit InternalCall(std::optional<LookupOverride> lookup_override = {});
  InternalCall(const InternalCall&) = delete;
  InternalCall& operator=(const InternalCall&) = delete;
  ~InternalCall();
};

bool is_internal_caller(uint32_t thread_id);
std::optional<LookupOverride> find_lookup_override(uint32_t thread_id);

}  // namespace rollfs
