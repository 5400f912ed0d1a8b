// Golden bytes in hexadecimal.
#pragma once

#include <boost/algorithm/hex.hpp>
#include <string>

#include "base/bytes.h"

namespace rollfs {

// Ignores spaces.
inline Bytes parse_hex(std::string_view text) {
  std::string digits(text);
  std::erase(digits, ' ');
  Bytes bytes;
  append_bytes(bytes, as_bytes(boost::algorithm::unhex(digits)));
  return bytes;
}

}  // namespace rollfs
