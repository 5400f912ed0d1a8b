// How the lock types are encoded in the state of a live upgrade.
#pragma once

#include "base/snapshot.h"
#include "dlm/lock_codec.h"

namespace rollfs {

template <>
inline constexpr LockMode kLastEnumerator<LockMode> = LockMode::kExclusive;
template <>
inline constexpr LockQueueing kLastEnumerator<LockQueueing> = LockQueueing::kYielding;
template <>
inline constexpr auto kSnapshotFields<LockName> = std::tuple(&LockName::type, &LockName::number);
template <>
inline constexpr auto kSnapshotFields<LockConflicts> =
    std::tuple(&LockConflicts::fair_mode, &LockConflicts::yielding_mode);

// Most values are zero, and then take one byte.
inline void write_lock_value(SnapshotWriter& writer, const LockValue& value) {
  writer.write(value == LockValue{} ? std::nullopt : std::optional(value));
}

inline LockValue read_lock_value(SnapshotReader& reader) {
  return reader.read<std::optional<LockValue>>().value_or(LockValue{});
}

}  // namespace rollfs
