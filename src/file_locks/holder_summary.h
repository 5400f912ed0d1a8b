// The lock value that tells which nodes may hold locks on a file.
#pragma once

#include <array>
#include <bit>

#include "base/bytes.h"
#include "base/node_id.h"
#include "dlm/lock_types.h"

namespace rollfs {

// A set of slots, in which those that are equal modulo 224 share a bit.
class SlotFilter {
 public:
  void insert_slot(SlotIndex slot) { bytes_[get_byte_index(slot)] |= get_mask(slot); }
  void insert_all_slots() { bytes_.fill(UINT8_MAX); }
  void erase_slots(const SlotFilter& other) {
    for (size_t index = 0; index < kSize; ++index) {
      bytes_[index] &= ~other.bytes_[index];
    }
  }
  [[nodiscard]] bool contains_slot(SlotIndex slot) const {
    return (bytes_[get_byte_index(slot)] & get_mask(slot)) != 0;
  }

 private:
  static constexpr size_t kSize = 28;

  static size_t get_byte_index(SlotIndex slot) { return slot / 8 % kSize; }
  static uint8_t get_mask(SlotIndex slot) { return 1U << (slot % 8); }

  std::array<uint8_t, kSize> bytes_{};
};

// A node inserts its slot before it adds a lock. A later request that finds no lock there erases
// it.
struct HolderSummary {
  Le64 view_epoch = 0;  // Of a view that has admitted every holder. 0 if the value is unknown.
  SlotFilter holders;
  SlotFilter exclusive_holders;
};
static_assert(Packed<HolderSummary> && sizeof(HolderSummary) == sizeof(LockValue));

}  // namespace rollfs
