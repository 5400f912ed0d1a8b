#include "format/log_compression.h"

#include <zstd.h>

#include <memory>

#include "base/check.h"

namespace rollfs {
namespace {

// Level 1 takes twice the time and saves no sector. See journal/log-bytes.md.
constexpr int kCompressionLevel = -1;

// Returns nothing unless `bytes` starts with a complete frame.
std::optional<Bytes> decompress_log_entry(ByteSpan bytes) {
  const size_t frame_size = ZSTD_findFrameCompressedSize(bytes.data(), bytes.size());
  const uint64_t plain_size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (ZSTD_isError(frame_size) != 0 || plain_size > kMaxCompressedContentSize) {
    return std::nullopt;
  }
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  Bytes plain(plain_size);
  if (ZSTD_decompressDCtx(context.get(), plain.data(), plain.size(), bytes.data(), frame_size) !=
      plain_size) {
    return std::nullopt;
  }
  return plain;
}

}  // namespace

size_t get_max_compressed_size(size_t plain_size) { return ZSTD_compressBound(plain_size); }

Bytes compress_log_entry(ByteSpan plain) {
  CHECK(plain.size() <= kMaxCompressedContentSize);
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  Bytes frame(get_max_compressed_size(plain.size()));
  const size_t size = ZSTD_compressCCtx(context.get(), frame.data(), frame.size(), plain.data(),
                                        plain.size(), kCompressionLevel);
  CHECK(ZSTD_isError(size) == 0);
  frame.resize(size);
  return frame;
}

// The checksum of a plain entry can equal the magic number of a frame, so that form is tried first.
Result<std::optional<LogEntry>> decode_stored_log_entry(ByteSpan bytes, uint64_t log_id,
                                                        const Superblock& superblock) {
  std::optional<DecodedLogEntry> decoded = TRY(decode_log_entry(bytes, log_id, superblock));
  if (const std::optional<Bytes> plain = decoded ? std::nullopt : decompress_log_entry(bytes)) {
    decoded = TRY(decode_log_entry(*plain, log_id, superblock));
  }
  return decoded ? std::optional(std::move(decoded->entry)) : std::nullopt;
}

}  // namespace rollfs
