#include "fs/damage/inode_check.h"

#include <sys/stat.h>

#include "format/xattrs.h"
#include "fs/inode/block_reader.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kMaxBucketCount = 4;
constexpr size_t kMaxConcurrentReadCount = 8;
constexpr uint64_t kMaxReadBlockCount = kMiB / kBlockSize;

Task<Result<>> check_xattrs(const Volume& volume, const InodeFields& fields) {
  const Metadata block =
      CO_TRY(co_await read_metadata_block(volume, {fields.xattr_block, fields.xattr_checksum}));
  CO_TRY(decode_xattrs(block));
  co_return {};
}

class PartChecker {
 public:
  PartChecker(const Volume& volume, InodePart part, PartCheck& check)
      : volume_(volume), part_(part), check_(check) {}

  Task<Result<>> check_inode() {
    check_.read_size += volume_.superblock.sector_size;
    const Result<Metadata> record = co_await read_home_record(volume_, part_.number);
    if (record && record->type != MetadataType::kInode) {
      co_return {};
    }
    Result<InodeRecord> inode =
        record ? decode_inode(*record, volume_.superblock) : Failure(record.error());
    if (!inode) {
      co_return co_await record_result(inode, DamagedStructure::kInode, "inode");
    }
    // An orphan from disk format 1 can be a temporary file, which can still get a name.
    const bool may_need_checksums = volume_.superblock.has_unverified_data &&
                                    S_ISREG(inode->fields.mode) && inode->fields.block_count > 0 &&
                                    !inode->fields.is_being_freed;
    if (inode->fields.link_count == 0 && !may_need_checksums) {
      co_return {};
    }
    const InodeFields& fields = check_.fields.emplace(inode->fields);
    CO_TRY(
        co_await (S_ISDIR(fields.mode) ? check_directory() : check_file(std::move(inode->root))));
    if (part_.key == 0 && fields.xattr_block != 0) {
      const Result<> result = co_await check_xattrs(volume_, fields);
      CO_TRY(co_await record_result(result, DamagedStructure::kXattrs, "extended attributes"));
    }
    co_return {};
  }

 private:
  // Records damage, and passes any other error on.
  template <typename T>
  Task<Result<>> record_result(const Result<T>& result, DamagedStructure structure,
                               std::string_view name) {
    if (!result) {
      CO_TRY(co_await require_read_failure(volume_, result.error()));
      if (!check_.damage) {
        check_.damage = {structure,
                         name.empty() ? result.error() : add_context(result.error(), name).value()};
      }
    }
    co_return {};
  }

  // Returns the extents of the leaf that end after the key of the part; none if it is damaged.
  Task<Result<std::vector<Extent>>> read_extents(ExtentNode root, TreeKind kind) {
    check_.read_size += root.level * kBlockSize;
    HomeLeaf leaf = co_await read_home_leaf(volume_, std::move(root), kind, part_.key);
    check_.next_key = leaf.end_key;
    CO_TRY(co_await record_result(leaf.node,
                                  kind == TreeKind::kFile ? DamagedStructure::kFileContent
                                                          : DamagedStructure::kDirectoryContent,
                                  "extent node"));
    std::vector<Extent> extents = std::move(leaf.node).value_or(ExtentNode()).extents;
    std::erase_if(extents, [this](const Extent& extent) { return extent.get_end() <= part_.key; });
    co_return extents;
  }

  Task<Result<>> check_file(ExtentNode root) {
    const std::vector<Extent> extents =
        CO_TRY(co_await read_extents(std::move(root), TreeKind::kFile));
    std::vector<Task<Result<>>> reads;
    uint64_t remaining_count = part_.max_block_count;
    for (const Extent& extent : extents) {
      uint64_t key = std::max(extent.key, part_.key);
      while (key < extent.get_end() && remaining_count > 0) {
        Extent run = extent.clip_to(key, extent.is_unwritten
                                             ? UINT64_MAX
                                             : key + std::min(remaining_count, kMaxReadBlockCount));
        key = run.get_end();
        check_.block_count += run.length;
        if (!run.is_unwritten) {
          remaining_count -= run.length;
          reads.push_back(check_data(std::move(run)));
        }
      }
      if (key < extent.get_end()) {
        check_.next_key = key;
        break;
      }
    }
    co_return co_await run_all(volume_.get_loop(), std::move(reads), kMaxConcurrentReadCount);
  }

  // Data without checksums is read too, which finds unreadable sectors.
  Task<Result<>> check_data(Extent extent) {
    check_.read_size += extent.length * kBlockSize;
    check_.unverified_block_count += extent.length - extent.checksums.size();
    const Result<Buffer> data = co_await read_extent_blocks(volume_, std::move(extent));
    co_return co_await record_result(data, DamagedStructure::kFileContent, "");
  }

  Task<Result<>> check_directory() {
    check_.read_size += volume_.superblock.sector_size;
    Result<DirectoryIndexRecord> index =
        co_await read_home_index(volume_, part_.number, check_.fields->index_record);
    if (!index) {
      co_return co_await record_result(index, DamagedStructure::kDirectoryContent, "index");
    }
    if (part_.key == 0) {
      const Result<> result = co_await check_times_record(volume_, index->fields);
      CO_TRY(co_await record_result(result, DamagedStructure::kDirectoryContent, "times record"));
    }
    const std::vector<Extent> buckets =
        CO_TRY(co_await read_extents(std::move(index->root), TreeKind::kDirectory));
    std::vector<Task<Result<>>> checks;
    for (const Extent& bucket : buckets) {
      if (checks.size() == kMaxBucketCount) {
        check_.next_key = bucket.key;
        break;
      }
      checks.push_back(check_bucket(bucket.value));
    }
    co_return co_await run_all(volume_.get_loop(), std::move(checks));
  }

  // Only its entry tells that a damaged record is an inode.
  Task<Result<>> check_bucket(RecordNumber number) {
    const auto entries = co_await read_home_bucket(volume_, part_.number, number);
    if (!entries) {
      co_return co_await record_result(entries, DamagedStructure::kDirectoryContent, "bucket");
    }
    check_.read_size += (1 + entries->size()) * volume_.superblock.sector_size;
    std::vector<Task<Result<>>> checks;
    for (const BucketEntry& entry : *entries) {
      checks.push_back(check_entry(entry));
    }
    co_return co_await run_all(volume_.get_loop(), std::move(checks), kMaxConcurrentReadCount);
  }

  Task<Result<>> check_entry(const BucketEntry& entry) {
    if (const Result<> result = co_await check_listed_inode(volume_, entry.inode); !result) {
      CO_TRY(co_await require_read_failure(volume_, result.error()));
      check_.dangling_entries.push_back(entry);
    }
    co_return {};
  }

  const Volume& volume_;
  InodePart part_;
  PartCheck& check_;
};

}  // namespace

Task<Result<PartCheck>> check_inode_part(const Volume& volume, InodePart part) {
  PartCheck check;
  PartChecker checker(volume, part, check);
  CO_TRY(co_await checker.check_inode());
  co_return check;
}

Task<Result<>> check_times_record(const Volume& volume, DirectoryIndexFields index) {
  if (index.times_record != 0) {
    const Metadata record = CO_TRY(co_await read_home_record(volume, index.times_record));
    CO_TRY(decode_directory_times(record));
  }
  co_return {};
}

Task<Result<>> check_listed_inode(const Volume& volume, InodeId id) {
  const Metadata record = CO_TRY(co_await read_home_record(volume, id.number));
  const InodeFields fields = CO_TRY(decode_inode(record, volume.superblock)).fields;
  if (fields.generation != id.generation || fields.link_count == 0) {
    co_return make_error(kErrorCorrupt,
                         "record {} has generation {} and {} links, expected generation {}",
                         id.number, fields.generation, fields.link_count, id.generation);
  }
  co_return {};
}

}  // namespace rollfs
