// The encoding of a Timestamp.
#pragma once

#include "base/bytes.h"
#include "format/file_types.h"

namespace rollfs {

struct DiskTimestamp {
  LeSigned64 seconds;
  Le32 nanoseconds;
};
static_assert(sizeof(DiskTimestamp) == 12);

inline DiskTimestamp encode_timestamp(Timestamp time) { return {time.seconds, time.nanoseconds}; }

inline Timestamp decode_timestamp(DiskTimestamp time) { return {time.seconds, time.nanoseconds}; }

}  // namespace rollfs
