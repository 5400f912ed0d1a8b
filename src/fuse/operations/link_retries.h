// Finds the name of the source of a link(), which a LINK request omits.
#pragma once

#include <map>

#include "fuse/cache/inode_table.h"
#include "runtime/event_loop.h"

namespace rollfs {

// After ESTALE the kernel repeats the call with a LOOKUP of every name, those of the source first.
// So the first file that it finds is the source, unless the call has given that as a descriptor.
class LinkRetries {
 public:
  struct Source {
    InodeId parent;
    std::string name;
    InodeId id;  // InodeId{} if no file was found.
  };

  explicit LinkRetries(EventLoop& loop) : loop_(loop) {}

  void begin_retry(uint32_t thread_id, NameView target);
  // Call for a LOOKUP that has found a regular file, or nothing.
  void record_lookup(uint32_t thread_id, InodeId parent, std::string_view name, InodeId id);
  // Call for each LINK. Returns nothing unless that is a retry.
  std::optional<Source> end_retry(uint32_t thread_id, NameView target);

 private:
  struct Retry {
    Name target;
    TimePoint expiry;
    std::optional<Source> source;
  };

  EventLoop& loop_;
  std::map<uint32_t, Retry> retries_;  // By thread.
};

}  // namespace rollfs
