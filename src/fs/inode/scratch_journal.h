// A copy of the dirty blocks of unlinked files, in memory that outlives the incarnation and the
// daemon. It stays consistent if the process dies at any instruction.
#pragma once

#include <map>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"
#include "format/inode.h"

namespace rollfs {

class ScratchJournal {
 public:
  static constexpr size_t kDefaultMemorySize = 64 * kMiB;
  // The number of files with their whole share that fill the journal.
  static constexpr size_t kMinFileCount = 8;

  // The index of the entry of each block of one file.
  using FileBlocks = std::map<uint64_t, uint32_t>;

  // The fields of the inode after a write.
  struct WrittenFields {
    uint64_t size = 0;
    Timestamp time;
    uint32_t mode = 0;
  };

  // `memory` has zeros, or what an earlier incarnation of the mount has left. It can be empty.
  void attach_memory(MutableByteSpan memory);
  // Only reads `memory`, which another process may be using.
  static uint32_t count_blocks(ByteSpan memory);

  // False if `block_count` more blocks do not fit, or would exceed the share of `file`.
  [[nodiscard]] bool can_add(const FileBlocks& file, uint64_t block_count) const;
  // Requires can_add(). Call publish_write() before the next suspension.
  void add_blocks(InodeId id, uint64_t first_block, ByteSpan data);
  // Makes the blocks of the preceding add_blocks(), if any, replace their older copies atomically.
  void publish_write(FileBlocks& file, const InodeFields& fields);
  // Call it once the blocks are durable, or no process can read them.
  void erase_blocks(FileBlocks& file);

  // These concern the files that an earlier incarnation has left. The first returns null for
  // another `id`.
  [[nodiscard]] const FileBlocks* find_inherited_file(InodeId id) const;
  void erase_inherited_file(InodeId id);
  void erase_inherited_files();
  [[nodiscard]] WrittenFields get_latest_fields(const FileBlocks& file) const;
  // Returns the consecutive blocks of `file` from `first_block` on, at most `max_count` of them.
  [[nodiscard]] Buffer copy_run(const FileBlocks& file, uint64_t first_block,
                                uint64_t max_count) const;

 private:
  struct Header {
    uint64_t published_sequence;
    uint64_t entry_limit;  // No entry from this index on has been used.
  };

  struct Entry {
    uint64_t sequence;  // Of the write. 0 marks an unused entry.
    InodeId id;
    uint64_t block;
    WrittenFields fields;
    std::array<std::byte, kBlockSize> data;
  };

  void insert_entry(FileBlocks& file, uint32_t index);
  void free_entry(uint32_t index);

  Header* header_ = nullptr;
  std::span<Entry> entries_;
  std::vector<uint32_t> free_indexes_;  // Those below Header::entry_limit.
  std::vector<uint32_t> unpublished_indexes_;
  std::map<InodeId, FileBlocks> inherited_files_;
};

}  // namespace rollfs
