// The descriptors of a simulated node, and the size that its kernel has cached for their files.
#pragma once

#include <map>

#include "fs/filesystem.h"
#include "runtime/event_loop.h"

namespace rollfs {

enum class DescriptorMode : uint8_t { kRead, kWrite, kReadWrite, kExecute };

class OpenFileModel {
 public:
  explicit OpenFileModel(EventLoop& loop) : loop_(loop) {}

  // The steps of an OPEN request.
  Task<Result<>> open_descriptor(Filesystem& filesystem, InodeId id, DescriptorMode mode);
  // Closes every descriptor of the file. `filesystem` is null while the node has none.
  void close_descriptors(Filesystem* filesystem, InodeId id);
  // The step after a change of this node that leaves the file with `size` bytes, if no other node
  // has changed it.
  void record_own_change(const Filesystem& filesystem, InodeId id, uint64_t size);
  [[nodiscard]] uint64_t get_cached_size(InodeId id) const { return files_.at(id).size; }

  // See KernelCache.
  [[nodiscard]] OpenCounts get_open_counts(InodeId id) const;
  [[nodiscard]] std::vector<InodeId> list_open_files() const;
  Task<> update_size(InodeId id, uint64_t size, bool may_have_shrunk);
  void set_update_delay(Duration delay) { update_delay_ = delay; }
  [[nodiscard]] uint64_t get_update_count() const { return update_count_; }

 private:
  struct File {
    OpenCounts counts;
    uint64_t size = 0;
  };

  EventLoop& loop_;
  std::map<InodeId, File> files_;
  Duration update_delay_{};
  uint64_t update_count_ = 0;
};

}  // namespace rollfs
