// The volumes of the releases in tests/data, for a simulated disk.
#pragma once

#include <string>

#include "base/bytes.h"

namespace rollfs {

// Returns the content of the disk, which has sectors of 512 bytes. It is extracted only once.
const Bytes& read_released_image(const std::string& release);

}  // namespace rollfs
