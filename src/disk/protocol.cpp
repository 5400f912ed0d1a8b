#include "disk/protocol.h"

namespace rollfs {
namespace {

template <Packed Header>
Result<std::pair<Header, Buffer>> split_frame(const Buffer& frame) {
  if (frame.size() < sizeof(Header)) {
    return make_error(EPROTO, "frame of {} bytes is shorter than its header of {} bytes",
                      frame.size(), sizeof(Header));
  }
  return std::pair(ByteReader(frame.get_span()).read<Header>(),
                   frame.slice(sizeof(Header), frame.size() - sizeof(Header)));
}

}  // namespace

uint64_t get_transfer_size(const DiskRequestHeader& header) {
  const bool has_data = header.opcode == DiskOpcode::kRead || is_write_opcode(header.opcode);
  return has_data ? header.size.value() : 0;
}

BufferList encode_disk_request(const DiskRequestHeader& header, const BufferList& payload) {
  BufferList frame{Buffer::copy_from(as_bytes(header))};
  frame.insert(frame.end(), payload.begin(), payload.end());
  return frame;
}

Result<DiskRequest> decode_disk_request(const Buffer& frame) {
  auto [header, payload] = TRY(split_frame<DiskRequestHeader>(frame));
  return DiskRequest{header, std::move(payload)};
}

BufferList encode_disk_response(uint64_t request_id, const Result<Buffer>& result) {
  const DiskResponseHeader header{request_id, result ? 0 : result.error().code};
  BufferList frame{Buffer::copy_from(as_bytes(header))};
  Buffer payload = result ? *result : Buffer::copy_from(as_bytes(result.error().message));
  if (!payload.empty()) {
    frame.push_back(std::move(payload));
  }
  return frame;
}

Result<DiskResponse> decode_disk_response(const Buffer& frame) {
  auto [header, payload] = TRY(split_frame<DiskResponseHeader>(frame));
  if (header.error_code != 0) {
    return DiskResponse{header.request_id, make_error(static_cast<int>(header.error_code), "{}",
                                                      as_text(payload.get_span()))};
  }
  return DiskResponse{header.request_id, std::move(payload)};
}

Buffer encode_reservation_keys(std::span<const ReservationKey> keys) {
  const std::vector<Le64> encoded_keys(keys.begin(), keys.end());
  return Buffer::copy_from(std::as_bytes(std::span(encoded_keys)));
}

Result<std::vector<ReservationKey>> decode_reservation_keys(ByteSpan payload) {
  if (payload.size() % sizeof(Le64) != 0) {
    return make_error(EPROTO, "key list of {} bytes is not a multiple of 8", payload.size());
  }
  ByteReader reader(payload);
  std::vector<ReservationKey> keys(payload.size() / sizeof(Le64));
  std::ranges::generate(keys, [&] { return reader.read<Le64>().value(); });
  return keys;
}

Buffer encode_reservation_copy(const ReservationCopy& copy) {
  Bytes payload;
  append_packed(payload, Le64(copy.generation));
  append_bytes(payload, copy.table.get_span());
  return Buffer::copy_from(payload);
}

Result<std::optional<ReservationCopy>> decode_reservation_copy(const Buffer& payload) {
  if (payload.empty()) {
    return std::nullopt;
  }
  auto [generation, table] = TRY(split_frame<Le64>(payload));
  return ReservationCopy{generation, std::move(table)};
}

Buffer encode_disk_statistics(const DiskStatistics& statistics) {
  Bytes payload;
  for (const auto& [name, field] : kDiskStatisticsFields) {
    append_packed(payload, Le64(statistics.*field));
  }
  return Buffer::copy_from(payload);
}

Result<DiskStatistics> decode_disk_statistics(ByteSpan payload) {
  ByteReader reader(payload);
  DiskStatistics statistics;
  for (const auto& [name, field] : kDiskStatisticsFields) {
    statistics.*field = reader.read<Le64>();
  }
  if (!reader.is_complete()) {
    return make_error(EPROTO, "disk statistics have the invalid size {}", payload.size());
  }
  return statistics;
}

}  // namespace rollfs
