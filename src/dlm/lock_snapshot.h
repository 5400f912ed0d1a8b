// How the lock types are encoded in the state of a live upgrade.
#pragma once

#include "base/saved_state.h"
#include "dlm/lock_codec.h"

namespace rollfs {

template <>
inline constexpr LockMode kLastEnumerator<LockMode> = LockMode::kExclusive;
template <>
inline constexpr LockQueueing kLastEnumerator<LockQueueing> = LockQueueing::kYielding;
template <>
inline constexpr auto kStateFields<LockName> = std::tuple(&LockName::type, &LockName::number);
template <>
inline constexpr auto kStateFields<LockConflicts> =
    std::tuple(&LockConflicts::fair_mode, &LockConflicts::yielding_mode);

template <>
inline constexpr LockValueForm kLastEnumerator<LockValueForm> = LockValueForm::kLong;

using ShortLockValue = std::array<std::byte, LockValue::kShortSize>;

// Most values are zero, and then take one byte. Long ones exist only with disk format 2.
inline void write_lock_value(StateWriter& writer, const LockValue& value) {
  const LockValueForm form = get_form(value);
  writer.write(form);
  if (form == LockValueForm::kShort) {
    writer.write(ByteReader(value).read<ShortLockValue>());
  } else if (form == LockValueForm::kLong) {
    writer.write(ByteSpan(value));
  }
}

inline LockValue read_lock_value(StateReader& reader) {
  const auto form = reader.read<LockValueForm>();
  if (form == LockValueForm::kShort) {
    return LockValue(reader.read<ShortLockValue>());
  }
  const Bytes bytes = form == LockValueForm::kLong ? reader.read<Bytes>() : Bytes();
  const bool is_valid = reader.require(bytes.size() <= LockValue::kMaxSize, "oversized lock value");
  return is_valid ? LockValue(bytes) : LockValue{};
}

}  // namespace rollfs
