// Checks the history of a file that is only appended to and read.
#pragma once

#include "node/history.h"

namespace rollfs {

// This many bytes from the start of an append identify it.
inline constexpr size_t kMinLogRecordSize = 8;

// The final `content` shows the order of the appends, so no search is needed, however many of them
// are concurrent. Fails unless each successful append is there once, each interrupted one at most
// once and nothing else, in an order that agrees with real time and with every read.
Result<> check_log(const std::deque<Operation>& operations, FileToken log, ByteSpan content);

}  // namespace rollfs
