#include "node/admin/format_conversion.h"

#include "base/log.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kScrubPollInterval = 30s;

}  // namespace

FormatConversion::FormatConversion(Dependencies dependencies)
    : dependencies_(dependencies),
      enabling_task_(dependencies.loop),
      conversion_task_(dependencies.loop),
      following_task_(dependencies.loop) {
  following_task_.spawn_inline(follow_conversion());
}

Task<Result<>> FormatConversion::enable_format_2() {
  if (enabling_task_.get_task_count() == 0) {
    enabling_result_.reset();
    enabling_task_.spawn(
        store_result(set_feature_and_wait(), enabling_result_, enabling_finished_));
  }
  while (!enabling_result_) {
    co_await enabling_finished_.wait();
  }
  co_return *enabling_result_;
}

Task<Result<>> FormatConversion::set_feature_and_wait() {
  CO_TRY(co_await dependencies_.features.enable_format_2());
  co_return co_await dependencies_.growth.wait_for_format_2();
}

Task<> FormatConversion::follow_conversion() {
  const Superblock& superblock = dependencies_.superblock;
  const Membership& membership = dependencies_.membership;
  while (!superblock.has_format_2 || superblock.is_converting) {
    co_await sleep_for(dependencies_.loop, kPollInterval);
    if (superblock.is_converting) {
      std::ignore = co_await dependencies_.features.refresh_flags();
    }
    if (!superblock.is_converting) {
      continue;
    }
    if (membership.get_view()->coordinator == membership.get_node_id() &&
        conversion_task_.get_task_count() == 0) {
      conversion_task_.spawn(run_conversion());
    }
    const Result<uint32_t> percent = co_await dependencies_.filesystem.read_conversion_percent();
    percent_ = std::max(percent_, percent.value_or(0));
  }
  while (superblock.has_unverified_data) {  // The node that ends a scrub tells no other.
    co_await sleep_for(dependencies_.loop, kScrubPollInterval);
    std::ignore = co_await dependencies_.features.refresh_flags();
  }
}

Task<> FormatConversion::run_conversion() {
  log_info("converting the records of the volume to disk format 2");
  if (const Result<> result = co_await convert_volume()) {
    log_info("the conversion to disk format 2 is complete");
  } else {
    log_warning("the conversion to disk format 2 will be retried: {}", result.error().to_string());
  }
}

Task<Result<>> FormatConversion::convert_volume() {
  CO_TRY(co_await set_feature_and_wait());
  // A member that has failed instead of confirming can have directories only in its log.
  while (!dependencies_.membership.get_view()->recoveries.empty()) {
    co_await sleep_for(dependencies_.loop, kPollInterval);
  }
  CO_TRY(co_await dependencies_.filesystem.convert_records());
  co_return co_await dependencies_.features.change_superblock(
      [](Superblock& superblock) { superblock.is_converting = false; });
}

}  // namespace rollfs
