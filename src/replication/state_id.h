// Identifies the state of a tree in a snapshot, with the same value on every replica.
#pragma once

#include <ratio>

#include "format/file_types.h"

namespace rollfs {

// The creation time of the snapshot, with nanoseconds that also depend on the tree's root inode. A
// receiver chooses the creation time of its snapshot so that its own root gets the sender's value.
// So a replica needs no file or attribute for bookkeeping, and can itself be sent onward or back.
using StateId = Timestamp;

inline uint32_t get_root_offset(RecordNumber root) {
  constexpr uint64_t kMultiplier = 618'033'989;  // Coprime to the modulus.
  return root % std::nano::den * kMultiplier % std::nano::den;
}

inline StateId compute_state_id(Timestamp creation_time, RecordNumber root) {
  return {
      creation_time.seconds,
      static_cast<uint32_t>((creation_time.nanoseconds + get_root_offset(root)) % std::nano::den)};
}

// The inverse of compute_state_id().
inline Timestamp compute_creation_time(StateId id, RecordNumber root) {
  return {id.seconds,
          static_cast<uint32_t>((id.nanoseconds + std::nano::den - get_root_offset(root)) %
                                std::nano::den)};
}

}  // namespace rollfs
