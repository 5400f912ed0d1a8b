// Writes the repaired version of one inode, with its directory if it is one.
#pragma once

#include "fsck/inode_contents.h"
#include "fsck/repair_allocator.h"

namespace rollfs {

class InodeWriter {
 public:
  InodeWriter(RepairContext& context, RepairAllocator& allocator, RecordNumber number)
      : context_(context), allocator_(allocator), number_(number) {}

  // Overwrites nothing in use except the inode record, which it writes last. Fails with ENOSPC if
  // the new metadata or the copies of shared blocks do not fit.
  Task<Result<>> write_inode(const InodeRewrite& rewrite);

  // After write_inode(): all that the inode owns.
  [[nodiscard]] const std::vector<std::pair<UnitKind, UnitRange>>& get_units() const {
    return units_;
  }

 private:
  Task<Result<InodeContents>> read_contents(const InodeRewrite& rewrite);
  Task<Result<std::vector<Extent>>> unshare_extents(std::vector<Extent> extents,
                                                    const std::vector<UnitRange>& shared_blocks);
  Task<Result<RecordNumber>> write_directory(const InodeRewrite& rewrite);
  Task<Result<>> write_buckets(std::span<const BucketEntry> entries, uint64_t first_key,
                               uint32_t key_count, std::vector<Extent>& buckets);
  Task<Result<ExtentNode>> write_tree(std::vector<Extent> extents, size_t root_capacity);
  Task<Result<BlockNumber>> write_new_block(Metadata metadata);
  Task<Result<RecordNumber>> write_new_record(MetadataType type, Bytes payload);

  RepairContext& context_;
  RepairAllocator& allocator_;
  RecordNumber number_;
  std::vector<std::pair<UnitKind, UnitRange>> units_;
};

}  // namespace rollfs
