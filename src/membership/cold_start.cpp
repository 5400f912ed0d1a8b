#include "membership/cold_start.h"

#include "base/scope_exit.h"
#include "membership/fencing.h"
#include "membership/heartbeat_area.h"
#include "membership/lost_view.h"
#include "membership/quarantine/manager.h"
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

// A reverted view lacks the later members and redirections.
Task<Result<ViewPointer>> read_last_view(MembershipContext& context) {
  const std::vector<Heartbeat> heartbeats =
      CO_TRY(co_await read_all_heartbeats(context.disk, context.superblock));
  const ViewPointer view = CO_TRY(co_await context.store.read_view_as_holder());
  const Result<> result = co_await check_view_not_reverted(context.store, *view, heartbeats);
  if (!result && result.error().code == kErrorCorrupt) {
    co_return make_error(kErrorCorrupt, "{}; run `rollfs fsck --repair`", result.error().message);
  }
  CO_TRY(result);
  co_return view;
}

// Evicts the members of a view, and recovers every slot.
class VolumeRecovery {
 public:
  VolumeRecovery(MembershipContext& context, View view, TimePoint deadline)
      : context_(context), view_(std::move(view)), deadline_(deadline) {}

  // Returns the last view committed.
  Task<Result<View>> run() {
    count_probe("membership.cold_start_recovery");
    log_info("cold start: recovering {} slots", view_.members.size() + view_.recoveries.size());
    view_.quarantine.is_exhausted = false;
    std::optional<Result<>> result;
    TaskScope scope(context_.loop);
    // A non-member has no heartbeat sector, so it shows that it is alive by committing views.
    // The last one and the admitting view replace any that the previous holder wrote on a stale
    // key.
    for (bool is_last = false; !is_last;) {
      is_last = result.has_value();
      CO_TRY(co_await commit_next_view());
      if (view_.quarantine.is_exhausted && !context_.options.is_rejoining &&
          !context_.options.ends_quarantine) {
        co_return make_error(
            ENOSPC,
            "the spare space cannot protect this recovery from late writes; once the array holds "
            "no command of the failed nodes, mount with `-o end_quarantine`");
      }
      if (!result && scope.get_task_count() == 0) {
        scope.spawn(store_result(recover_slots(view_.recoveries), result, progress_));
      }
      if (!result && !pending_change_) {
        co_await progress_.wait_until(context_.loop.get_time() + view_.timeouts.silence / 4);
      }
    }
    CO_TRY(std::move(*result));
    co_return view_;
  }

 private:
  Task<Result<>> commit_next_view() {
    View next = begin_next_view(view_, context_.key);
    for (const Member& member : view_.members) {
      evict_member(next, member.id);
    }
    const bool has_change = pending_change_ != nullptr;
    if (has_change) {
      pending_change_(next);
    }
    CO_TRY(co_await commit_view(context_, view_, next, deadline_));
    view_ = std::move(next);
    commit_time_ = context_.loop.get_time();
    context_.volume_disk.set_redirections(view_.quarantine.redirections);
    if (has_change) {
      pending_change_ = nullptr;
      change_committed_.notify_all();
    }
    co_return {};
  }

  Task<> commit_change(std::function<void(View&)> change) {
    pending_change_ = std::move(change);
    const ScopeExit withdraw_change([this] { pending_change_ = nullptr; });
    progress_.notify_all();
    co_await change_committed_.wait();
  }

  // One replay can be writing to a range that is moved for another.
  Task<> wait_for_own_commands() {
    while (context_.volume_disk.is_accessing_moving_range()) {
      count_probe("quarantine.cold_start_waited");
      co_await sleep_for(context_.loop, 1ms);
    }
  }

  Task<Result<>> recover_slots(std::vector<PendingRecovery> recoveries) {
    EventLoop& loop = context_.loop;
    // Fencing all before replaying any also stops the earlier replayers.
    CO_TRY(co_await retry_operation(
        loop, [&] { return preempt_unlisted_keys(context_, {}, recoveries); }, deadline_));
    CO_TRY(co_await retry_operation(
        loop,
        [&] {
          return wait_for_lease_expiry(loop, context_.monitor, recoveries, view_.timeouts.lease);
        },
        deadline_));

    QuarantineManager manager(
        loop, context_.writable_disk, context_.superblock,
        {.get_view = [this]() -> const View& { return view_; },
         .commit_change = std::bind_front(&VolumeRecovery::commit_change, this),
         .wait_for_members = [this] { return wait_for_own_commands(); },
         .is_disk_working =
             [this] { return context_.loop.get_time() < commit_time_ + view_.timeouts.lease; }});
    context_.request_quarantine = [&](QuarantineRequest request) {
      request.ends_all = context_.options.ends_quarantine;
      return manager.execute_request(std::move(request));
    };
    const ScopeExit detach_manager([this] { context_.request_quarantine = nullptr; });
    std::vector<Task<Result<>>> replays;
    replays.reserve(recoveries.size());
    for (const PendingRecovery& recovery : recoveries) {
      replays.push_back(retry_operation(
          loop, std::bind_front(context_.callbacks.recover_slot, recovery.id.slot), deadline_));
    }
    constexpr size_t kMaxConcurrentReplays = 16;
    CO_TRY(co_await run_all(loop, std::move(replays), kMaxConcurrentReplays));
    if (context_.options.ends_quarantine && !view_.quarantine.is_empty()) {
      co_await context_.request_quarantine({});
    }
    co_return {};
  }

  MembershipContext& context_;
  View view_;
  TimePoint deadline_;
  TimePoint commit_time_;
  std::function<void(View&)> pending_change_;  // Of the QuarantineManager.
  WaitQueue progress_;
  WaitQueue change_committed_;
};

}  // namespace

Task<Result<NodeId>> run_cold_start(MembershipContext& context, Member candidate,
                                    TimePoint deadline) {
  const ViewPointer stored_view = CO_TRY(
      co_await retry_operation(context.loop, [&] { return read_last_view(context); }, deadline));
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
  if (!view.is_clean_shutdown() ||
      (context.options.ends_quarantine && !view.quarantine.is_empty())) {
    VolumeRecovery recovery(context, std::move(view), deadline);
    view = CO_TRY(co_await recovery.run());
  }
  View next = begin_next_view(view, context.key);
  next.recoveries.clear();
  next.coordinator = CO_TRY(admit_member(next, std::move(candidate), context.superblock));
  CO_TRY(co_await commit_view(context, view, next, deadline));
  co_return next.coordinator;
}

}  // namespace rollfs
