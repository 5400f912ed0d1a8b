#include "fs/inode/block_reader.h"

#include "base/copy_bytes.h"
#include "base/log.h"
#include "disk/disk_pacer.h"
#include "disk/medium_error.h"
#include "fs/snapshot/snapshot_id.h"

namespace rollfs {
namespace {

// `verify_content` takes a ByteSpan and returns a Result<>.
Task<Result<Buffer>> read_and_verify(BlockDevice& disk, BlockNumber first_block, uint64_t count,
                                     auto verify_content) {
  Buffer content = CO_TRY(
      classify_medium_error(co_await disk.read(first_block * kBlockSize, count * kBlockSize)));
  if (const Result<> result = verify_content(content.get_span()); !result) {
    content = CO_TRY(
        classify_medium_error(co_await disk.read(first_block * kBlockSize, count * kBlockSize)));
    CO_TRY(verify_content(content.get_span()));
    log_warning("only a second read was correct; check the path to the disk: {}",
                result.error().to_string());
  }
  co_return content;
}

Task<Result<Buffer>> read_paced_parts(const Volume& volume, Extent extent,
                                      std::function<bool()> is_urgent) {
  Buffer content;
  for (uint64_t block = extent.key; block < extent.get_end();) {
    const uint64_t end =
        is_urgent()
            ? extent.get_end()
            : std::min(extent.get_end(), block + (volume.pacer.get_part_size() / kBlockSize));
    const DataTransfer transfer{block * kBlockSize, (end - block) * kBlockSize};
    co_await volume.pacer.admit_transfer(transfer, is_urgent);
    Buffer part = CO_TRY(co_await read_extent_blocks(volume, extent.clip_to(block, end)));
    if (end - block == extent.length) {
      co_return part;
    }
    if (content.empty()) {
      content = Buffer::allocate(extent.length * kBlockSize);
    }
    copy_bytes(part.get_span(),
               content.get_mutable_span().subspan((block - extent.key) * kBlockSize).begin());
    block = end;
  }
  co_return content;
}

}  // namespace

LockGuard try_lock_blocks(const Volume& volume, InodeId id) {
  return volume.locks.acquire_if_cached(
      is_snapshot_inode(id) ? make_lock_name(LockType::kSnapshots, kSnapshotTableLock)
                            : make_lock_name(LockType::kInode, id.number),
      LockMode::kProtectedRead);
}

Task<Result<Buffer>> read_file_extent(const Volume& volume, Extent extent,
                                      std::function<bool()> is_urgent) {
  return volume.pacer.needs_admission(extent.length * kBlockSize)
             ? read_paced_parts(volume, std::move(extent), std::move(is_urgent))
             : read_extent_blocks(volume, std::move(extent));
}

Task<Result<Buffer>> read_extent_blocks(const Volume& volume, Extent extent) {
  const BlockNumber first_block = extent.value;
  const uint64_t count = extent.length;
  return read_and_verify(
      volume.disk, first_block, count,
      std::bind_front(verify_extent, std::cref(volume.superblock), std::move(extent)));
}

Task<Result<Metadata>> read_metadata_block(const Volume& volume, BlockPointer pointer) {
  const Buffer content =
      CO_TRY(co_await read_and_verify(volume.disk, pointer.block, 1, [&](ByteSpan block) {
        return verify_block(block, pointer, volume.superblock);
      }));
  Result<Metadata> metadata =
      decode_metadata(content.get_span(), volume.superblock.volume_id, pointer.block * kBlockSize);
  if (!metadata) {
    metadata.error().code = kErrorCorrupt;
  }
  co_return metadata;
}

Task<Result<std::vector<BucketEntry>>> read_bucket_entries(const Volume& volume,
                                                           RecordNumber directory,
                                                           BucketRecord bucket) {
  if (bucket.directory != directory) {
    co_return make_error(kErrorCorrupt, "it belongs to directory {}", bucket.directory);
  }
  if (bucket.block == 0) {
    co_return decode_bucket_entries(bucket.inline_entries, volume.superblock);
  }
  const Metadata block =
      CO_TRY(co_await read_metadata_block(volume, {bucket.block, bucket.checksum}));
  CO_TRY(check_type(block, MetadataType::kBucketBlock));
  co_return decode_bucket_entries(block.payload, volume.superblock);
}

}  // namespace rollfs
