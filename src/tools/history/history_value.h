// The self-describing contents of the files of a history run.
//
// Each 512-byte block starts with its object and its value, and continues with a pattern that
// depends on both, on the run and on the offset. So a read alone tells which write it saw.
#pragma once

#include "base/bytes.h"
#include "tools/history/history_event.h"

namespace rollfs {

inline constexpr size_t kHistoryBlockSize = 512;

struct HistoryBlockHeader {
  Le64 object;
  Le64 value;
};
static_assert(sizeof(HistoryBlockHeader) == 16);

// What a read saw: kRead, kTornRead or kCorruptRead, with the fields of that event.
struct HistoryObservation {
  HistoryAction action = HistoryAction::kRead;
  uint64_t value = 0;
  uint64_t argument = 0;

  bool operator==(const HistoryObservation&) const = default;
};

class HistoryCodec {
 public:
  // `salt` differs between runs and between workloads.
  explicit HistoryCodec(uint64_t salt) : salt_(salt) {}

  // The last block of `output` must have room for its header.
  void encode(uint64_t object, uint64_t value, MutableByteSpan output) const;
  [[nodiscard]] HistoryObservation decode(uint64_t object, size_t expected_size,
                                          ByteSpan data) const;

 private:
  [[nodiscard]] uint64_t get_key(uint64_t object, uint64_t value) const;

  uint64_t salt_;
};

}  // namespace rollfs
