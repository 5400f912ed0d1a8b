// File contents that are generated and verified at memory speed.
//
// The 64-bit word at index i of the pattern `key` is key + i * (an odd constant). Keys are random
// and used once, so a word from another offset, another file or an older version never matches.
#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace rollfs {

// The filesystem gave a wrong answer, as opposed to failing a call.
inline constexpr int kErrorWrongData = EILSEQ;

inline constexpr uint64_t kPatternWordSize = sizeof(uint64_t);

// Writes the bytes of pattern `key` from `offset`, a multiple of kPatternWordSize, to `output`.
void generate_pattern(uint64_t key, uint64_t offset, MutableByteSpan output);

// Fails with kErrorWrongData, naming the first wrong byte, unless generate_pattern() yields `data`.
Result<> verify_pattern(uint64_t key, uint64_t offset, ByteSpan data);

}  // namespace rollfs
