#include "membership/cold_start.h"

#include "membership/fencing.h"
#include "membership/lost_view.h"
#include "membership/retry.h"
#include "membership/shard_assignment.h"
#include "membership/stale_keys.h"
#include "membership/view_transition.h"
#include "rpc/protocol_version.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

Task<Result<>> commit_view(MembershipContext& context, const View& previous, View& next,
                           TimePoint deadline) {
  assign_shards(previous, next);
  co_return co_await retry_operation(
      context.loop, [&] { return context.store.write_view(next); }, deadline);
}

Task<Result<>> recover_slots(MembershipContext& context, std::vector<PendingRecovery> recoveries,
                             Duration lease, TimePoint deadline) {
  // Fencing all before replaying any also stops the earlier replayers.
  CO_TRY(co_await retry_operation(
      context.loop, [&] { return preempt_unlisted_keys(context, {}, recoveries); }, deadline));
  CO_TRY(co_await retry_operation(
      context.loop,
      [&] { return wait_for_lease_expiry(context.loop, context.monitor, recoveries, lease); },
      deadline));
  std::vector<Task<Result<>>> replays;
  replays.reserve(recoveries.size());
  for (const PendingRecovery& recovery : recoveries) {
    const auto replay = [&context, slot = recovery.id.slot] {
      return context.callbacks.recover_slot(slot);
    };
    replays.push_back(retry_operation(context.loop, replay, deadline));
  }
  constexpr size_t kMaxConcurrentReplays = 16;
  co_return co_await run_all(context.loop, std::move(replays), kMaxConcurrentReplays);
}

// Evicts the members of `view` and recovers every slot. Returns the last view committed.
Task<Result<View>> recover_volume(MembershipContext& context, View view, TimePoint deadline) {
  count_probe("membership.cold_start_recovery");
  log_info("cold start: recovering {} slots", view.members.size() + view.recoveries.size());
  std::optional<Result<>> result;
  WaitQueue finished;
  TaskScope scope(context.loop);
  // A non-member has no heartbeat sector, so it shows that it is alive by committing views.
  // The last one and the admitting view replace any that the previous holder wrote on a stale key.
  for (bool is_last = false; !is_last;) {
    is_last = result.has_value();
    View next = begin_next_view(view, context.key);
    for (const Member& member : view.members) {
      evict_member(next, member.id);
    }
    CO_TRY(co_await commit_view(context, view, next, deadline));
    view = std::move(next);
    if (!result && scope.get_task_count() == 0) {
      scope.spawn(
          store_result(recover_slots(context, view.recoveries, view.timeouts.lease, deadline),
                       result, finished));
    }
    if (!result) {
      co_await finished.wait_until(context.loop.get_time() + view.timeouts.silence / 4);
    }
  }
  CO_TRY(std::move(*result));
  co_return view;
}

}  // namespace

Task<Result<NodeId>> run_cold_start(MembershipContext& context, Member candidate,
                                    TimePoint deadline) {
  const ViewPointer stored_view = CO_TRY(co_await retry_operation(
      context.loop, [&] { return context.store.read_view_as_holder(); }, deadline));
  View view = CO_TRY(co_await retry_operation(
      context.loop,
      [&] {
        return include_lost_view(context.disk, context.superblock, *stored_view, context.key);
      },
      deadline));
  view.active_version =
      CO_TRY(choose_cold_start_version(view.active_version, candidate.supported_versions));
  if (view.active_version != stored_view->active_version) {
    log_warning("cold start: migrating the volume from protocol {} to {}",
                format_version(stored_view->active_version), format_version(view.active_version));
  }
  if (!view.is_clean_shutdown()) {
    view = CO_TRY(co_await recover_volume(context, std::move(view), deadline));
  }
  View next = begin_next_view(view, context.key);
  next.recoveries.clear();
  next.coordinator =
      CO_TRY(admit_member(next, std::move(candidate), context.superblock.slot_count));
  CO_TRY(co_await commit_view(context, view, next, deadline));
  co_return next.coordinator;
}

}  // namespace rollfs
