// Epochs, and which of them the snapshots need. See docs/design/disk-format.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

namespace rollfs {

// Snapshot S is the state of the volume at the end of epoch S.
using Epoch = uint32_t;

inline constexpr Epoch kMaxEpoch = (Epoch{1} << 24U) - 1;

// The epochs [begin, end).
struct EpochRange {
  Epoch begin = 0;
  Epoch end = 0;

  [[nodiscard]] bool contains(Epoch epoch) const { return begin <= epoch && epoch < end; }
  bool operator==(const EpochRange&) const = default;
};

struct SnapshotSet {
  Epoch current_epoch = 0;
  std::vector<Epoch> epochs;  // Ascending and below `current_epoch`. Includes incomplete snapshots.

  [[nodiscard]] std::optional<Epoch> find_newest(EpochRange range) const {
    const auto next = std::ranges::lower_bound(epochs, range.end);
    return next != epochs.begin() && next[-1] >= range.begin ? std::optional(next[-1])
                                                             : std::nullopt;
  }
  [[nodiscard]] bool is_needed(EpochRange range) const { return find_newest(range).has_value(); }
  bool operator==(const SnapshotSet&) const = default;
};

// On the disk, an epoch takes the upper 24 bits of a block number or a record number.
inline constexpr unsigned kEpochShift = 40;

inline uint64_t pack_address(uint64_t number, Epoch epoch) {
  return number | (uint64_t{epoch} << kEpochShift);
}
inline uint64_t get_address_number(uint64_t address) {
  return address & ((uint64_t{1} << kEpochShift) - 1);
}
inline Epoch get_address_epoch(uint64_t address) {
  return static_cast<Epoch>(address >> kEpochShift);
}

}  // namespace rollfs
