#include "disk/verified_write.h"

#include "base/log.h"
#include "base/probe.h"

namespace rollfs {

constexpr int kMaxWriteAttemptCount = 3;

Task<Result<>> verify_stored_data(BlockDevice& disk, uint64_t offset, Buffer data) {
  const Buffer stored = CO_TRY(co_await disk.read(offset, data.size()));
  if (as_text(stored.get_span()) != as_text(data.get_span())) {
    co_return make_error(kErrorCorrupt, "the disk has lost a write of {} bytes at offset {}",
                         data.size(), offset);
  }
  co_return {};
}

Task<Result<>> write_and_verify(BlockDevice& disk, uint64_t offset, Buffer data) {
  std::optional<Error> mismatch;
  for (int attempt = 1; attempt <= kMaxWriteAttemptCount; ++attempt) {
    CO_TRY(co_await disk.write(offset, {data}, Durability::kDurable));
    const Result<> result = co_await verify_stored_data(disk, offset, data);
    if (result) {
      co_return {};
    }
    count_probe("disk.write_unverified");
    log_error("attempt {} of {} to verify a write has failed: {}", attempt, kMaxWriteAttemptCount,
              result.error().to_string());
    if (result.error().code == kErrorCorrupt) {
      mismatch = Error{EIO, result.error().message};
    }
  }
  co_return mismatch ? Result<>(Failure(*mismatch)) : Result<>();
}

}  // namespace rollfs
