#include "membership/view_store.h"

#include <algorithm>

#include "base/probe.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

// A copy with a medium error is damaged, whereas another error says nothing about it.
Task<Result<Buffer>> read_copy(BlockDevice& disk, uint64_t offset, size_t size) {
  Result<Buffer> content = co_await disk.read(offset, size);
  if (!content && content.error().code == kErrorMedium) {
    co_return Buffer::copy_from(Bytes(size));
  }
  co_return content;
}

// A coordinator that fails during the first write of a view leaves its epoch to the successor, and
// that write can land later. Only one coordinator ever writes the second copy of an epoch, since
// its successor finds the first. So if the copies of an epoch differ, the second one is valid.
bool has_replaced_copy(const std::vector<ViewRecordHeader>& headers) {
  return headers.front().epoch == headers.back().epoch &&
         headers.front().body_checksum != headers.back().body_checksum;
}

}  // namespace

Task<Result<ViewRecordHeader>> ViewStore::read_newest_header() {
  const std::vector<ViewRecordHeader> headers = CO_TRY(co_await read_headers());
  co_return headers.front();
}

Task<Result<ViewPointer>> ViewStore::read_newest_view() { return read_committed_view(UINT64_MAX); }

Task<Result<ViewPointer>> ViewStore::read_committed_view(uint64_t committed_epoch) {
  std::vector<ViewRecordHeader> headers = CO_TRY(co_await read_headers());
  while (true) {
    Error error{kErrorCorrupt, "its only valid copy is not committed"};
    for (const ViewRecordHeader& header : headers) {
      // The write of a view starts only after the one before it is durable.
      if (header == headers.front() ? header.epoch > committed_epoch : has_replaced_copy(headers)) {
        continue;
      }
      Result<ViewPointer> view = co_await read_record(header);
      if (view || view.error().code != kErrorCorrupt) {
        co_return view;
      }
      count_probe("membership.torn_view");
      error = view.error();
    }
    // Unless the coordinator overwrote the copies during the reads, they are damaged.
    std::vector<ViewRecordHeader> new_headers = CO_TRY(co_await read_headers());
    if (new_headers == headers) {
      co_return add_context(error, "cannot read the view record");
    }
    headers = std::move(new_headers);
  }
}

Task<Result<ViewPointer>> ViewStore::read_view_as_holder() {
  CO_TRY(co_await disk_.flush());
  cached_view_.reset();  // A power loss may have torn the cached record and kept its header.
  co_return co_await read_newest_view();
}

Task<Result<bool>> ViewStore::has_intact_other_copy(uint64_t epoch) {
  const std::vector<ViewRecordHeader> headers = CO_TRY(co_await read_headers());
  for (const ViewRecordHeader& header : headers) {
    if (header.epoch > epoch || !co_await read_record(header)) {
      co_return false;
    }
  }
  co_return headers.size() == 2 && !has_replaced_copy(headers);
}

Task<bool> ViewStore::has_older_copy(uint64_t epoch) {
  const Result<std::vector<ViewRecordHeader>> headers = co_await read_headers();
  co_return headers && (headers->back().epoch < epoch || has_replaced_copy(*headers));
}

Task<Result<>> ViewStore::write_view(const View& view) {
  const uint64_t copy_count = has_feature(view.active_version, kQuarantineFeature) ? 2 : 1;
  for (uint64_t index = 0; index < copy_count; ++index) {
    const uint64_t offset = get_view_record_offset(superblock_, view.epoch + index);
    const Buffer record = Buffer::copy_from(encode_view_record(view, superblock_, offset));
    CO_TRY(co_await disk_.write(offset, {record}, Durability::kDurable));
  }
  co_return {};
}

Task<Result<std::vector<ViewRecordHeader>>> ViewStore::read_headers() {
  std::vector<ViewRecordHeader> headers;
  for (const size_t copy_index : {0, 1}) {
    const uint64_t offset = superblock_.get_view_offset(copy_index);
    const Buffer sector = CO_TRY(co_await read_copy(disk_, offset, superblock_.sector_size));
    if (const auto header = decode_view_record_header(sector.get_span(), superblock_, offset)) {
      headers.push_back(*header);
    }
  }
  if (headers.empty()) {
    co_return make_error(kErrorCorrupt, "neither copy of the view record has a valid header");
  }
  std::ranges::sort(headers, std::greater(), &ViewRecordHeader::epoch);
  if (has_replaced_copy(headers) &&
      headers.front().offset == get_view_record_offset(superblock_, headers.front().epoch)) {
    std::swap(headers.front(), headers.back());
  }
  co_return headers;
}

Task<Result<ViewPointer>> ViewStore::read_record(ViewRecordHeader header) {
  if (ViewPointer view = cached_view_.lock(); view && header == cached_header_) {
    co_return view;
  }
  const Buffer record = CO_TRY(co_await read_copy(disk_, header.offset, header.record_size));
  View decoded = CO_TRY(decode_view_record(record.get_span(), header, superblock_));
  ViewPointer view = std::make_shared<const View>(std::move(decoded));
  cached_header_ = header;
  cached_view_ = view;
  co_return view;
}

}  // namespace rollfs
