// The lock value that tells which nodes may hold locks on a file.
#pragma once

#include <array>
#include <bit>

#include "base/bytes.h"
#include "base/node_id.h"
#include "dlm/lock_types.h"

namespace rollfs {

// A set of slots, in which those that are equal modulo kBitCount share a bit.
class SlotFilter {
 public:
  static constexpr SlotIndex kBitCount = 224;

  void insert_slot(SlotIndex slot) { bytes_[get_byte_index(slot)] |= get_mask(slot); }
  void insert_all_slots() { bytes_.fill(UINT8_MAX); }
  void erase_slots(const SlotFilter& other) {
    for (size_t index = 0; index < kSize; ++index) {
      bytes_[index] &= ~other.bytes_[index];
    }
  }
  // Moves the lowest `max_bit_count` bits into the result.
  SlotFilter take_slots(size_t max_bit_count) {
    SlotFilter taken;
    for (SlotIndex slot = 0; slot < kBitCount && max_bit_count > 0; ++slot) {
      if (contains_slot(slot)) {
        taken.insert_slot(slot);
        --max_bit_count;
      }
    }
    erase_slots(taken);
    return taken;
  }
  [[nodiscard]] bool is_empty() const { return bytes_ == decltype(bytes_){}; }
  [[nodiscard]] bool contains_slot(SlotIndex slot) const {
    return (bytes_[get_byte_index(slot)] & get_mask(slot)) != 0;
  }

 private:
  static constexpr size_t kSize = kBitCount / 8;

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
static_assert(Packed<HolderSummary> && sizeof(HolderSummary) == LockValue::kShortSize);

}  // namespace rollfs
