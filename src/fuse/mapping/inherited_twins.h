// The pages that release 1.1 left in the kernel at a live upgrade.
#pragma once

#include <map>

#include "fs/filesystem.h"
#include "fuse/protocol/channel.h"

namespace rollfs {

// Release 1.1 lets several nodes dirty one page. It keeps the content that it served, the twin, to
// find the bytes that were stored. This release creates no twins.
class InheritedTwins {
 public:
  [[nodiscard]] bool contains(KernelInodeId inode) const;
  void erase(KernelInodeId inode);
  void clear() { twins_.clear(); }

  // Writes the bytes of the whole pages `data` that differ from their twins, except where the file
  // differs too: that change came after the page was invalidated, so it is the later one. Leaves
  // the file pinned. No local change of its data may run meanwhile.
  Task<Result<>> merge_pages(Filesystem& filesystem, InodeId id, KernelInodeId inode,
                             uint64_t offset, ByteSpan data);

  void save_state(SnapshotWriter& writer) const { writer.write(next_sequence_, twins_); }
  void restore_state(SnapshotReader& reader) { reader.read_into(next_sequence_, twins_); }

 private:
  struct Twin {
    Buffer data;  // Ends where the file did.
    uint64_t sequence = 0;

    static constexpr auto get_snapshot_fields() { return std::tuple(&Twin::data, &Twin::sequence); }
  };

  std::map<std::pair<KernelInodeId, uint64_t>, Twin> twins_;  // By inode and offset.
  uint64_t next_sequence_ = 0;
};

}  // namespace rollfs
