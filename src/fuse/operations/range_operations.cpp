#include <linux/falloc.h>
#include <unistd.h>

#include "format/superblock.h"
#include "fs/damage_report.h"
#include "fuse/host/request_caller.h"
#include "fuse/operations/operations.h"

namespace rollfs {
namespace {

// Reports the rest of the file as data, so that the error comes from a read. After a failed seek,
// or without a hole after offset 0, GNU tar scans the file and takes a failed read for its end. So
// the last block is a range of its own.
uint64_t seek_in_damaged_file(uint64_t offset, SeekTarget target, uint64_t size) {
  if (target == SeekTarget::kData) {
    return offset;
  }
  return offset == 0 && size > kBlockSize ? (size - 1) / kBlockSize * kBlockSize : size;
}

}  // namespace

// The kernel sends only SEEK_DATA and SEEK_HOLE.
Task<Result<Reply>> Operations::seek(Request& request) {
  const auto input = request.get_argument<fuse_lseek_in>();
  const InodeId id = CO_TRY(resolve_open_file(request.header.nodeid, input.fh));
  const SeekTarget target = input.whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole;
  Result<uint64_t> result = co_await filesystem_.seek(id, input.offset, target);
  if (!result && is_damage(result.error())) {
    const uint64_t size = CO_TRY(co_await filesystem_.get_attributes(id)).size;
    if (input.offset < size) {
      result = seek_in_damaged_file(input.offset, target, size);
    }
  }
  const uint64_t offset = CO_TRY(result);
  co_return Reply{.body = fuse_lseek_out{.offset = offset}};
}

Task<Result<Reply>> Operations::change_range(Request& request) {
  constexpr uint32_t kZeroingFlags = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  const auto input = request.get_argument<fuse_fallocate_in>();
  if ((input.mode & ~(kZeroingFlags | FALLOC_FL_KEEP_SIZE)) != 0) {
    co_return make_error(EOPNOTSUPP);
  }
  const InodeId id = CO_TRY(resolve_open_file(request.header.nodeid, input.fh));
  RequestCaller caller(request.header);
  const RangeChange change{.offset = input.offset,
                           .size = input.length,
                           .allocates_space = (input.mode & FALLOC_FL_PUNCH_HOLE) == 0,
                           .zeroes_data = (input.mode & kZeroingFlags) != 0,
                           .extends_file = (input.mode & FALLOC_FL_KEEP_SIZE) == 0,
                           .caller = &caller,
                           .receipt = get_receipt(request)};
  const Result<> result = co_await filesystem_.change_range(id, change);
  // Also after an error, which can follow the step that zeroes the range.
  co_await page_invalidator_.invalidate_pages(request.header.nodeid);
  CO_TRY(result);
  co_return Reply{};
}

}  // namespace rollfs
