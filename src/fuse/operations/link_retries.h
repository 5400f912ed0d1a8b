// Finds the name of the source of a link(), which a LINK request omits.
#pragma once

#include <map>

#include "fuse/state/inode_table.h"
#include "runtime/event_loop.h"

namespace rollfs {

// After ESTALE the kernel repeats the call with a LOOKUP of every name. No request marks the end of
// a retry that fails, so a record can include the lookups of later calls.
class LinkRetries {
 public:
  struct Source {
    InodeId parent;
    std::string name;
    InodeId id;  // InodeId{} if no LOOKUP has found the source.
  };

  explicit LinkRetries(EventLoop& loop) : loop_(loop) {}

  void begin_retry(const fuse_in_header& header, NameView target);
  // Call for a LOOKUP that has found a non-directory.
  void record_lookup(uint32_t thread_id, InodeId parent, std::string_view name, InodeId id);
  // Call for each LINK of `id`. Returns nothing unless that is a retry.
  std::optional<Source> end_retry(const fuse_in_header& header, InodeId id, NameView target);
  // True if a LINK is expected, which another daemon would not take for a retry.
  [[nodiscard]] bool has_recent_retry() const;

 private:
  struct Retry {
    uint64_t request_id = 0;  // Of the first attempt, which can be executed again.
    Name target;
    TimePoint expiry;
    std::vector<Source> lookups;  // The latest first.
  };

  EventLoop& loop_;
  std::map<uint32_t, Retry> retries_;  // By thread.
};

}  // namespace rollfs
