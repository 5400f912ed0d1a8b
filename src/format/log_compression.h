// From protocol 1.4 on, an entry in a ring can be one Zstandard frame with its plain encoding.
// Release 1.3.1 skips such an entry, so it still reads the ring after a rollback has trimmed them.
#pragma once

#include "format/log_entry.h"

namespace rollfs {

// A larger entry is stored plain, which bounds the memory that a sector of a ring can expand to.
inline constexpr size_t kMaxCompressedContentSize = 128 * kKiB;

// Returns an upper bound of the size of compress_log_entry() for `plain_size` bytes.
size_t get_max_compressed_size(size_t plain_size);
// `plain` is a result of encode_unpadded_log_entry() of at most kMaxCompressedContentSize bytes.
Bytes compress_log_entry(ByteSpan plain);

// As decode_log_entry(), for the payload of ring sectors with a plain or a compressed entry.
Result<std::optional<LogEntry>> decode_stored_log_entry(ByteSpan bytes, uint64_t log_id,
                                                        const Superblock& superblock);

}  // namespace rollfs
