// Writes the repaired version of one inode, with its directory if it is one.
#pragma once

#include "fsck/directory_contents.h"
#include "fsck/inode_contents.h"
#include "fsck/repair_allocator.h"

namespace rollfs {

class InodeWriter {
 public:
  InodeWriter(RepairContext& context, RepairAllocator& allocator, RecordNumber number)
      : context_(context), allocator_(allocator), number_(number) {}

  // Allocates and encodes the new version, and writes nothing. Fails with ENOSPC, having allocated
  // nothing, if the new metadata or the copies of shared blocks do not fit.
  Task<Result<>> prepare_inode(const InodeRewrite& rewrite);
  // Overwrites nothing in use except the inode record, which it writes last.
  Task<Result<>> write_inode();

  // After prepare_inode(): all that the inode owns.
  [[nodiscard]] const std::vector<std::pair<UnitKind, UnitRange>>& get_units() const {
    return units_;
  }

 private:
  struct BlockCopy {
    BlockNumber source = 0;
    UnitRange target;
  };

  Result<> advance_history(RecordHistory& history);
  Task<Result<uint32_t>> find_parent_project(const QuotaLimits& limits);
  Task<Result<InodeContents>> read_contents(const InodeRewrite& rewrite);
  Result<> stage_inode(const InodeRewrite& rewrite, InodeContents contents,
                       DirectoryContents directory);
  Result<std::vector<Extent>> unshare_extents(std::vector<Extent> extents,
                                              const std::vector<UnitRange>& shared_blocks);
  Result<RecordNumber> stage_directory(const InodeRewrite& rewrite, DirectoryContents contents);
  Result<> stage_buckets(std::span<const BucketEntry> entries, uint64_t first_key,
                         uint32_t key_count, std::vector<Extent>& buckets);
  Result<ExtentNode> stage_tree(std::vector<Extent> extents, TreeKind kind);
  Result<BlockPointer> stage_block(const Metadata& metadata);
  Result<RecordNumber> stage_record(MetadataType type, Bytes payload);

  RepairContext& context_;
  RepairAllocator& allocator_;
  RecordNumber number_;
  std::vector<std::pair<UnitKind, UnitRange>> units_;
  std::vector<BlockCopy> staged_copies_;
  std::vector<std::pair<BlockNumber, Buffer>> staged_blocks_;
  std::vector<SectorUpdate> staged_records_;
  SectorUpdate staged_inode_;
  Metadata old_record_;
  QuotaCharge old_charge_;
  QuotaCharge new_charge_;
};

}  // namespace rollfs
