// Copies of the cached pages that a shared mapping could change.
#pragma once

#include <map>
#include <vector>

#include "base/snapshot.h"
#include "fuse/protocol/channel.h"

namespace rollfs {

// The twin of a page is its content when it was served or last written back, up to the end of the
// file. A write-back differs from it in exactly the bytes that were stored since.
class PageTwins {
 public:
  using RangesByInode = std::map<KernelInodeId, std::vector<FileRange>>;

  // `data` is the reply to a page READ of `range`.
  void insert(KernelInodeId inode, FileRange range, const BufferList& data);
  // Returns null if the page at `offset` has no twin.
  Buffer* find(KernelInodeId inode, uint64_t offset);
  void erase(KernelInodeId inode, FileRange range = {});
  void clear() { twins_.clear(); }

  [[nodiscard]] size_t get_page_count() const { return twins_.size(); }
  // Returns the sorted ranges of the half of the pages that was served first.
  [[nodiscard]] RangesByInode list_oldest_half() const;

  void save_state(SnapshotWriter& writer) const { writer.write(next_sequence_, twins_); }
  void restore_state(SnapshotReader& reader) { reader.read_into(next_sequence_, twins_); }

 private:
  struct Twin {
    Buffer data;
    uint64_t sequence = 0;

    static constexpr auto get_snapshot_fields() { return std::tuple(&Twin::data, &Twin::sequence); }
  };

  std::map<std::pair<KernelInodeId, uint64_t>, Twin> twins_;  // By inode and offset.
  uint64_t next_sequence_ = 0;
};

}  // namespace rollfs
