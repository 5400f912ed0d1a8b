// The part of FileData that reserves blocks by writing zeros, for protocols without unwritten
// extents.
#include <algorithm>

#include "base/log.h"
#include "fs/inode/file_data.h"
#include "fs/space/record_scan.h"

namespace rollfs {
namespace {

constexpr uint64_t kMaxWriteBlockCount = Filesystem::kMaxTransferSize / kBlockSize;
// What a conversion writes under one guard of the inode lock.
constexpr uint64_t kMaxConversionBlockCount = 16 * kMaxWriteBlockCount;

bool may_have_unwritten_extents(const InodeRecord& record) {
  return record.root.level > 0 || record.fields.has_unfinished_hole() ||
         std::ranges::any_of(record.root.extents, &Extent::is_unwritten);
}

// Returns the first one that ends after `block`.
Task<Result<std::optional<Extent>>> find_unwritten_extent(ExtentTree& tree, uint64_t block) {
  while (true) {
    const Extents extents = CO_TRY(co_await tree.load_next_extents(block));
    if (extents.empty()) {
      co_return std::nullopt;
    }
    if (const auto found = std::ranges::find_if(extents, &Extent::is_unwritten);
        found != extents.end()) {
      co_return *found;
    }
    block = extents.back().get_end();
  }
}

}  // namespace

// The blocks [begin, end) read as zeros already.
Task<Result<>> FileData::write_zeros(Inode& inode, uint64_t begin, uint64_t end,
                                     SpacePriority priority) {
  for (; begin < end; begin += kMaxWriteBlockCount) {
    const uint64_t count = std::min(end - begin, kMaxWriteBlockCount);
    CO_TRY(co_await put_blocks(inode, begin, Buffer::copy_from({}, count * kBlockSize), priority));
    if (cache_.is_over_capacity()) {
      CO_TRY(co_await volume_.log.commit());
      cache_.evict_excess();
    }
  }
  co_return {};
}

// After a success, the caller raises the size to include the range before it suspends. Until then,
// the blocks past the end count as those of an unfinished truncation.
Task<Result<>> FileData::fill_holes(Inode& inode, uint64_t begin, uint64_t end) {
  if (end > divide_rounding_up(inode.get_fields().size, kBlockSize)) {
    CO_TRY(co_await space_.wait_for_admission(SpacePriority::kGrowth));
    inode.modify_fields().has_extents_past_end = true;
    list_truncation(inode.get_id());
  }
  CO_TRY(co_await inode.extents.load(begin, end));
  const BlockLayout layout = inspect_blocks(inode.extents, begin, end);
  for (const BlockInterval& hole : layout.holes) {
    CO_TRY(co_await write_zeros(inode, hole.begin, hole.end, SpacePriority::kGrowth));
  }
  inode.modify_fields().has_extents_past_end = false;
  co_return {};
}

Task<> FileData::wait_for_preallocations() {
  while (preallocation_count_ > 0) {
    co_await preallocation_finished_.wait();
  }
}

Task<Result<>> FileData::convert_unwritten_extents() {
  const RecordVisitor convert_record = [this](RecordNumber number, const Metadata& metadata) {
    const Result<InodeRecord> record = decode_inode(metadata, volume_.superblock);
    return record && may_have_unwritten_extents(*record)
               ? convert_file_if_intact({number, record->fields.generation})
               : Result<>();
  };
  CO_TRY(co_await scan_records(volume_, convert_record));
  co_return co_await volume_.log.checkpoint();
}

Task<Result<>> FileData::convert_file_if_intact(InodeId id) {
  const Result<> result = co_await convert_file(id);
  if (!result && result.error().code == kErrorCorrupt) {
    log_error("cannot convert the extents of inode {}; run fsck: {}", id.number,
              result.error().to_string());
    co_return {};
  }
  co_return !result && result.error().code == ESTALE ? Result<>() : result;
}

Task<Result<>> FileData::convert_file(InodeId id) {
  for (uint64_t block = 0;;) {
    const LockedInode inode = CO_TRY(co_await lock_with_exact_extents(id));
    const std::optional<Extent> extent =
        CO_TRY(co_await find_unwritten_extent(inode->extents, block));
    if (!extent) {
      co_return {};
    }
    const uint64_t size = inode->get_fields().size;
    const uint64_t file_end = divide_rounding_up(size, kBlockSize);
    if (extent->key >= file_end) {  // Only unwritten extents may lie there.
      CO_TRY(co_await resize(*inode, size));
      co_return co_await finish_truncation(*inode);
    }
    block = std::min({extent->get_end(), file_end, extent->key + kMaxConversionBlockCount});
    CO_TRY(co_await write_zeros(*inode, extent->key, block, SpacePriority::kRemoval));
  }
}

}  // namespace rollfs
