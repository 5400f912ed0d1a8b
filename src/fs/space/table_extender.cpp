#include "fs/space/table_extender.h"

#include "base/log.h"
#include "base/probe.h"

namespace rollfs {
namespace {

constexpr size_t kExtensionBatchSize = 64;
constexpr Duration kCheckInterval = 1s;

}  // namespace

Task<> TableExtender::stop() {
  const Mutex::Guard guard = co_await resize_mutex_.lock();
  tasks_.cancel_all();
}

// Operations wait meanwhile only if the table is congested, and fail if that lasts.
Task<> TableExtender::run() {
  while (true) {
    Mutex::Guard guard = co_await resize_mutex_.lock();
    const Result<> result =
        co_await (table_.needs_extension() ? add_extensions() : remove_extensions());
    guard.reset();
    if (!result && result.error().code != ENOSPC && result.error().code != kErrorFenced) {
      log_error("cannot resize the table of slot {}: {}", volume_.slot, result.error().to_string());
    }
    if (table_.needs_extension()) {
      co_await sleep_for(volume_.get_loop(), kCheckInterval);
    } else if (table_.has_extensions()) {
      co_await table_.get_extension_demand().wait_until(volume_.get_loop().get_time() +
                                                        kCheckInterval);
    } else {
      co_await table_.get_extension_demand().wait();
    }
  }
}

Task<Result<>> TableExtender::add_extensions() {
  while (table_.needs_extension()) {
    Result<std::vector<RecordClaim>> result = co_await space_.claim_records(kExtensionBatchSize);
    if (!result && result.error().code == ENOSPC &&
        table_.get_header().entry_count > table_.get_capacity() / 2) {
      result = co_await space_.claim_reserved_records(kExtensionBatchSize);
    }
    std::vector<RecordClaim> claims = CO_TRY(std::move(result));
    CO_TRY(co_await volume_.log.wait_for_capacity());
    count_probe("fs.slot_table_extended");
    for (RecordClaim& claim : claims) {
      claim.extend_table();
    }
  }
  co_return {};
}

Task<Result<>> TableExtender::remove_extensions() {
  size_t count = 0;
  for (;; ++count) {
    CO_TRY(co_await volume_.log.wait_for_capacity());
    const std::optional<OwnedRange> record = table_.remove_unneeded_extension();
    if (!record) {
      break;
    }
    space_.get_records().add(*record);
  }
  if (count > 0) {  // They can belong to the reserve.
    CO_TRY(co_await space_.return_added_records(count));
  }
  co_return {};
}

}  // namespace rollfs
