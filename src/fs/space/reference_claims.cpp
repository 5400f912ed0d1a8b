#include "fs/space/reference_claims.h"

#include <algorithm>

namespace rollfs {
namespace {

constexpr uint64_t kClaimMagic = 0x4d49414c434c4c52;  // "RLLCLAIM"

struct PackedClaimHeader {
  Le64 magic;
  Le64 claim_id;
  Le64 version;
  Le32 total_range_count;
  Le32 first_range_index;
  Le32 cached_block_count;
};
static_assert(sizeof(PackedClaimHeader) == 36);

struct PackedRecordRange {
  Le64 first;
  Le32 count;
};
static_assert(sizeof(PackedRecordRange) == 12);

}  // namespace

std::vector<RecordRange> make_record_ranges(std::vector<RecordNumber> numbers) {
  std::ranges::sort(numbers);
  std::vector<RecordRange> ranges;
  for (const RecordNumber number : numbers) {
    if (ranges.empty() || number - ranges.back().first > ranges.back().count) {
      ranges.push_back({.first = number});
    }
    ranges.back().count = number - ranges.back().first + 1;
  }
  return ranges;
}

bool is_claim_message(ByteSpan bytes) { return ByteReader(bytes).read<Le64>() == kClaimMagic; }

Bytes encode_claim_message(const ClaimMessage& message) {
  Bytes bytes;
  append_packed(bytes, PackedClaimHeader{kClaimMagic, message.claim_id, message.version,
                                         message.total_range_count, message.first_range_index,
                                         message.cached_block_count});
  for (const RecordRange& range : message.ranges) {
    append_packed(bytes, PackedRecordRange{range.first, range.count});
  }
  return bytes;
}

Result<ClaimMessage> decode_claim_message(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto header = reader.read<PackedClaimHeader>();
  ClaimMessage message{header.claim_id,
                       header.version,
                       header.total_range_count,
                       header.first_range_index,
                       {},
                       header.cached_block_count};
  while (!reader.get_remaining().empty()) {
    const auto range = reader.read<PackedRecordRange>();
    message.ranges.push_back({range.first, range.count});
  }
  if (reader.has_failed() || header.magic != kClaimMagic ||
      message.first_range_index + message.ranges.size() > message.total_range_count ||
      !std::ranges::is_sorted(message.ranges, {}, &RecordRange::first)) {
    return make_error(EPROTO, "claim message of {} bytes is malformed", bytes.size());
  }
  return message;
}

uint32_t ReferenceClaims::apply_message(const ClaimMessage& message, TimePoint now) {
  Claim& claim = claims_[message.claim_id];
  if (message.version < claim.version) {
    return 0;  // Its call has timed out, and a later one has overtaken it.
  }
  bool has_changed = message.version > claim.version;
  if (has_changed) {
    claim = {.version = message.version, .total_range_count = message.total_range_count};
  }
  if (message.first_range_index == claim.ranges.size() && !message.ranges.empty()) {
    claim.ranges.insert(claim.ranges.end(), message.ranges.begin(), message.ranges.end());
    has_changed = true;
  }
  claim.cached_block_count = message.cached_block_count;
  claim.expiry = now + kLifetime;
  if (has_changed && claim.ranges.size() >= claim.total_range_count) {
    ++release_count_;
  }
  return claim.ranges.size();
}

void ReferenceClaims::remove_expired_claims(TimePoint now) {
  release_count_ +=
      std::erase_if(claims_, [now](const auto& entry) { return entry.second.expiry <= now; });
}

uint64_t ReferenceClaims::get_cached_block_count() const {
  uint64_t count = 0;
  for (const auto& [id, claim] : claims_) {
    count += claim.cached_block_count;
  }
  return count;
}

bool ReferenceClaims::contains(RecordNumber number) const {
  return std::ranges::any_of(claims_, [number](const auto& entry) {
    const std::vector<RecordRange>& ranges = entry.second.ranges;
    const auto next = std::ranges::upper_bound(ranges, number, {}, &RecordRange::first);
    return ranges.size() < entry.second.total_range_count ||
           (next != ranges.begin() && number - std::prev(next)->first < std::prev(next)->count);
  });
}

}  // namespace rollfs
