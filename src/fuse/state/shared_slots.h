// An array in shared memory whose elements stay consistent if the writer dies at any instruction.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

namespace rollfs {

// Keeps the compiler from moving a store across the call. The reader starts only after the writer
// has died, so the processor needs no barrier.
inline void order_stores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

// Only the slots below `limit` are initialized, and only touched pages take memory.
template <typename Value, uint32_t kCapacity>
struct SharedSlotArray {
  struct Slot {
    Value value;
    bool is_used;
  };

  uint64_t limit;
  alignas(64) std::array<Slot, kCapacity> slots;
};

// Allocates the slots of a SharedSlotArray, on behalf of one process.
template <typename Value, uint32_t kCapacity>
class SharedSlots {
 public:
  using Array = SharedSlotArray<Value, kCapacity>;

  // Takes over the used slots of `array`, and passes the index and the value of each to `visit`.
  void attach_array(Array& array, const auto& visit) {
    array_ = &array;
    for (uint32_t index = 0; index < array.limit; ++index) {
      if (array.slots.at(index).is_used) {
        visit(index, array.slots[index].value);
      } else {
        free_indexes_.push_back(index);
      }
    }
  }

  // Returns nothing if the array is full.
  std::optional<uint32_t> insert(const Value& value) {
    if (free_indexes_.empty()) {
      if (array_->limit == kCapacity) {
        return std::nullopt;
      }
      array_->slots[array_->limit].is_used = false;
      order_stores();
      free_indexes_.push_back(array_->limit++);
    }
    const uint32_t index = free_indexes_.back();
    free_indexes_.pop_back();
    array_->slots[index].value = value;
    order_stores();
    array_->slots[index].is_used = true;
    return index;
  }

  void erase(uint32_t index) {
    array_->slots[index].is_used = false;
    order_stores();
    free_indexes_.push_back(index);
  }

  Value& get_value(uint32_t index) { return array_->slots[index].value; }

 private:
  Array* array_ = nullptr;
  std::vector<uint32_t> free_indexes_;
};

}  // namespace rollfs
