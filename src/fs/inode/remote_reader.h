// Reads an open file on the node that applies its forwarded writes, without its lock.
#pragma once

#include "format/inode.h"
#include "fs/filesystem.h"

namespace rollfs {

// No lock of this node covers the results, so no cache may keep them.
class RemoteReader {
 public:
  // True if the calls below are likely to succeed, and to save a move of the lock.
  [[nodiscard]] virtual bool should_forward(InodeId id) const = 0;
  // These return nothing if the caller must take the lock.
  virtual Task<std::optional<BufferList>> read(InodeId id, uint64_t offset, size_t size) = 0;
  virtual Task<std::optional<InodeFields>> read_stat_fields(InodeId id) = 0;

 protected:
  ~RemoteReader() = default;
};

}  // namespace rollfs
