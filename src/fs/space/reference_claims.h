// The references of mounts that hold no open locks, as one member has received them.
#pragma once

#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/units.h"
#include "format/file_types.h"

namespace rollfs {

struct RecordRange {
  RecordNumber first = 0;
  uint32_t count = 0;

  bool operator==(const RecordRange&) const = default;
};

// Returns the ascending, disjoint ranges that consist of `numbers`.
std::vector<RecordRange> make_record_ranges(std::vector<RecordNumber> numbers);

// One part of a claim. A message without ranges only renews it.
struct ClaimMessage {
  // With this `claim_id`, a new member asks if any claim may exist in the view `version`.
  static constexpr uint64_t kQueryId = 0;
  static constexpr size_t kMaxRangeCount = 65'536;

  uint64_t claim_id = 0;
  uint64_t version = 0;  // Rises with each change of the ranges.
  uint32_t total_range_count = 0;
  uint32_t first_range_index = 0;
  std::vector<RecordRange> ranges;
  uint32_t cached_block_count = 0;  // Of the ScratchJournal. The mount writes them when it rejoins.

  bool operator==(const ClaimMessage&) const = default;
};

// Tells it from the other inspection calls, which are JSON.
bool is_claim_message(ByteSpan bytes);
Bytes encode_claim_message(const ClaimMessage& message);
Result<ClaimMessage> decode_claim_message(ByteSpan bytes);

class ReferenceClaims {
 public:
  // A claim ends this long after its last message.
  static constexpr Duration kLifetime = 20s;

  // Returns the number of ranges of the claim that have arrived.
  uint32_t apply_message(const ClaimMessage& message, TimePoint now);
  void remove_expired_claims(TimePoint now);

  // An incomplete claim contains every record.
  [[nodiscard]] bool contains(RecordNumber number) const;
  [[nodiscard]] uint64_t get_cached_block_count() const;
  [[nodiscard]] bool is_empty() const { return claims_.empty(); }
  // Rises whenever contains() may have become false for a record.
  [[nodiscard]] uint64_t get_release_count() const { return release_count_; }

 private:
  struct Claim {
    uint64_t version = 0;
    uint32_t total_range_count = 0;
    std::vector<RecordRange> ranges;
    uint32_t cached_block_count = 0;
    TimePoint expiry;
  };

  std::map<uint64_t, Claim> claims_;
  uint64_t release_count_ = 0;
};

}  // namespace rollfs
