#include "membership/link_check.h"

#include "base/probe.h"
#include "membership/eviction_policy.h"

namespace rollfs {
namespace {

constexpr Duration kLinkCheckDuration = 2s;
constexpr Duration kTestInterval = 50ms;
// Both are below the lags that evict a member.
constexpr Duration kMaxDelay = 200ms;
constexpr Duration kMaxDiskLatency = 1s;

// Any result is a response.
Task<> run_test(MembershipContext& context, EvictionCause cause, Address coordinator) {
  if (cause == EvictionCause::kSlowDisk) {
    std::ignore = co_await context.disk.read(0, context.superblock.sector_size);
  } else if (cause == EvictionCause::kFlappingLink) {
    std::ignore = co_await context.messenger.call(std::move(coordinator), {}, kLinkCheckDuration);
  }
  co_await sleep_for(context.loop, kTestInterval);
}

}  // namespace

Task<Result<>> check_coordinator_link(MembershipContext& context, const View& view,
                                      Address coordinator) {
  const EvictionRecord* record = view.find_eviction(context.options.node_name);
  if (record == nullptr || !is_caused_by_lag(record->cause)) {
    co_return {};
  }
  const EvictionCause cause = record->cause;
  const TimePoint end_time = context.loop.get_time() + kLinkCheckDuration;
  for (TimePoint now = context.loop.get_time(); now < end_time; now = context.loop.get_time()) {
    co_await run_test(context, cause, coordinator);
    const Duration delay = context.loop.get_time() - now - kTestInterval;
    if (delay > (cause == EvictionCause::kSlowDisk ? kMaxDiskLatency : kMaxDelay)) {
      count_probe("membership.link_check_failed");
      co_return make_error(EAGAIN, "this node was evicted for {}, and still lags by {} ms",
                           format_eviction_cause(cause), delay / 1ms);
    }
  }
  co_return {};
}

}  // namespace rollfs
