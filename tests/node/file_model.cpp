#include "node/file_model.h"

#include <algorithm>

#include "base/checksum.h"

namespace rollfs {

void FileModel::Contents::clear_range(uint64_t offset, uint64_t end) {
  std::vector<Segment> remaining;
  remaining.reserve(segments.size() + 2);
  for (const Segment& segment : segments) {
    if (segment.offset < offset) {
      remaining.push_back({segment.offset, std::min(segment.end, offset), segment.pool_offset});
    }
    if (segment.end > end) {
      const uint64_t start = std::max(segment.offset, end);
      remaining.push_back({start, segment.end, segment.pool_offset + (start - segment.offset)});
    }
  }
  segments = std::move(remaining);
}

void FileModel::Contents::write_segment(Segment segment) {
  clear_range(segment.offset, segment.end);
  segments.insert(std::ranges::upper_bound(segments, segment), segment);
  size = std::max(size, segment.end);
}

uint32_t FileModel::Contents::compute_range_checksum(uint64_t offset, uint64_t end) const {
  static const Bytes zeros(Filesystem::kMaxTransferSize);
  uint32_t checksum = 0;
  for (const Segment& segment : segments) {
    const uint64_t start = std::max(segment.offset, offset);
    const uint64_t stop = std::min(segment.end, end);
    if (start < stop) {
      checksum = compute_checksum(ByteSpan(zeros).first(start - offset), checksum);
      checksum = compute_checksum(
          get_data_pool().subspan(segment.pool_offset + (start - segment.offset), stop - start),
          checksum);
      offset = stop;
    }
  }
  return compute_checksum(ByteSpan(zeros).first(end - offset), checksum);
}

bool FileModel::apply_operation(const Operation& operation) {
  if (operation.error_code != 0) {
    return false;
  }
  switch (operation.kind) {
    case OperationKind::kWrite:
    case OperationKind::kAppend: {
      const uint64_t offset =
          operation.kind == OperationKind::kAppend ? contents_.size : operation.offset;
      contents_.write_segment({offset, offset + operation.size, operation.pool_offset});
      return true;
    }
    case OperationKind::kTruncate:
      contents_.clear_range(operation.size, UINT64_MAX);
      contents_.size = operation.size;
      return true;
    case OperationKind::kChangeRange:
      if (operation.zeroes_data) {
        contents_.clear_range(operation.offset, operation.offset + operation.size);
      }
      if (operation.extends_file) {
        contents_.size = std::max(contents_.size, operation.offset + operation.size);
      }
      return true;
    case OperationKind::kRead: {
      const uint64_t offset = std::min(operation.offset, contents_.size);
      const uint64_t end = std::min(offset + operation.size, contents_.size);
      return operation.result_size == end - offset &&
             operation.result_checksum == contents_.compute_range_checksum(offset, end);
    }
    case OperationKind::kGetSize:
      return operation.result_size == contents_.size;
    default:
      return false;
  }
}

std::string FileModel::to_string() const {
  return fmt::format("size {} in {} segments", contents_.size, contents_.segments.size());
}

}  // namespace rollfs
