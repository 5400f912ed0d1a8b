#include "disk/zero_filling_read.h"

#include <algorithm>

#include "base/copy_bytes.h"

namespace rollfs {

Task<Result<Buffer>> read_or_zero_fill(BlockDevice& disk, uint64_t offset, size_t size) {
  Result<Buffer> whole = co_await disk.read(offset, size);
  if (whole || whole.error().code != kErrorMedium) {
    co_return whole;
  }
  const size_t first_size = size / disk.get_sector_size() / 2 * disk.get_sector_size();
  if (first_size == 0) {
    co_return Buffer::copy_from({}, size);
  }
  const Buffer first = CO_TRY(co_await read_or_zero_fill(disk, offset, first_size));
  const Buffer second =
      CO_TRY(co_await read_or_zero_fill(disk, offset + first_size, size - first_size));
  Buffer joined = Buffer::copy_from(first.get_span(), size);
  copy_bytes(second.get_span(), joined.get_mutable_span().subspan(first_size).begin());
  co_return joined;
}

}  // namespace rollfs
