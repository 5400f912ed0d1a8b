#include "trees/file_ranges.h"

#include <unistd.h>

#include <algorithm>

#include "base/units.h"
#include "trees/file_access.h"

namespace rollfs {

ByteRange find_data(int file, ByteRange range) {
  auto begin = static_cast<off_t>(range.begin);
  off_t end = ::lseek(file, begin, SEEK_HOLE);  // A file without holes needs only this request.
  if (end == begin) {
    begin = ::lseek(file, begin, SEEK_DATA);
    if (begin < 0) {
      return errno == ENXIO ? ByteRange{range.end, range.end} : range;
    }
    end = ::lseek(file, begin, SEEK_HOLE);
  }
  return {std::min<uint64_t>(begin, range.end),
          end <= begin ? range.end : std::min<uint64_t>(end, range.end)};
}

Result<Bytes> read_range(int file, ByteRange range) {
  Bytes data(range.get_size());
  const ssize_t size = ::pread(file, data.data(), data.size(), static_cast<off_t>(range.begin));
  TRY(check_call(size, "read"));
  data.resize(size);
  return data;
}

Result<> write_range(int file, uint64_t offset, ByteSpan data) {
  while (!data.empty()) {
    const ssize_t size = ::pwrite(file, data.data(), data.size(), static_cast<off_t>(offset));
    TRY(check_call(size, "write"));
    data = data.subspan(size);
    offset += size;
  }
  return {};
}

Result<uint64_t> copy_range(int source, int target, ByteRange range) {
  auto source_offset = static_cast<off_t>(range.begin);
  off_t target_offset = source_offset;
  const ssize_t size =
      ::copy_file_range(source, &source_offset, target, &target_offset, range.get_size(), 0);
  if (size > 0) {
    return size;
  }
  if (size < 0 && errno != EXDEV && errno != EINVAL && errno != EOPNOTSUPP && errno != ENOSYS) {
    return make_system_error("cannot copy the data at offset {}", range.begin);
  }
  const Bytes data =
      TRY(read_range(source, {range.begin, std::min(range.end, range.begin + kMiB)}));
  if (data.empty()) {
    return make_error(EAGAIN, "the file was truncated during the copy");
  }
  TRY(write_range(target, range.begin, data));
  return data.size();
}

}  // namespace rollfs
