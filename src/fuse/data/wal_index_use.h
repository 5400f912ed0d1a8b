// What the fcntl locks of a file show about its use as the WAL index of SQLite.
#pragma once

#include <cstdint>

namespace rollfs {

enum class WalIndexUse : uint8_t {
  kNone,
  kConnected,
  kWriting,  // A local process holds the write lock, and has not started to release it.
};

}  // namespace rollfs
