#include "membership/replay_runner.h"

#include <set>

#include "base/log.h"
#include "base/probe.h"
#include "runtime/task_scope.h"

namespace rollfs {
namespace {

Task<> replay_and_report(MembershipContext& context, LocalMember& member, NodeId victim,
                         std::set<NodeId>& running) {
  const Duration interval = member.get_timeouts().heartbeat_interval;
  while (true) {
    const Result<> replayed = co_await context.callbacks.recover_slot(victim.slot);
    if (replayed) {
      break;
    }
    count_probe("membership.replay_failed");
    log_error("cannot replay the log of slot {}: {}", victim.slot, replayed.error().to_string());
    co_await sleep_for(context.loop, interval);
  }
  // A report is lost if its receiver is not the coordinator yet, or fails before its next commit.
  while (member.get_view()->find_recovery(victim) != nullptr) {
    member.send_message(member.get_view()->coordinator, ReplayReport{victim});
    co_await sleep_for(context.loop, interval);
  }
  running.erase(victim);
}

}  // namespace

Task<> run_assigned_replays(MembershipContext& context, LocalMember& member) {
  std::set<NodeId> running;
  TaskScope replays(context.loop);
  while (true) {
    for (const PendingRecovery& recovery : member.get_view()->recoveries) {
      if (recovery.replayer == member.get_id() && running.insert(recovery.id).second) {
        replays.spawn(replay_and_report(context, member, recovery.id, running));
      }
    }
    co_await member.wait_for_change();
  }
}

Result<> check_no_assigned_replay(const View& view, NodeId id) {
  const auto recovery = std::ranges::find(view.recoveries, id, &PendingRecovery::replayer);
  if (recovery != view.recoveries.end()) {
    return make_error(EBUSY, "the node is replaying the log of slot {}; try again",
                      recovery->id.slot);
  }
  return {};
}

}  // namespace rollfs
