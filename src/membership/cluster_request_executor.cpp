#include "membership/cluster_request_executor.h"

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "membership/version_policy.h"
#include "membership/view_transition.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

// A node that was refused during a version change repeats its join within two heartbeat intervals.
constexpr int kJoinWindowHeartbeatCount = 4;

// `voters` is the view in which every member has agreed.
Result<> switch_version(View& next, const View& voters, ProtocolVersion target) {
  if (next.epoch != voters.epoch + 1 || next.members != voters.members ||
      next.coordinator != voters.coordinator) {
    return make_error(EAGAIN, "a membership change interrupted the version change");
  }
  log_info("view {} changes the protocol from {} to {}", next.epoch,
           format_version(next.active_version), format_version(target));
  set_active_version(next, target);
  return {};
}

}  // namespace

Task<Result<>> ClusterRequestExecutor::execute_request(const ClusterRequest& request) {
  return std::visit([this](const auto& body) { return execute(body); }, request);
}

Task<Result<>> ClusterRequestExecutor::execute(VersionChangeRequest request) {
  const ViewPointer view = member_.get_view();
  if (is_changing_version_) {
    co_return make_error(EBUSY, "another version change is in progress");
  }
  if (view->active_version == request.target) {
    co_return {};
  }
  CO_TRY(check_cluster_support(*view, request.target));
  // The log of an evicted member has not been prepared.
  if (!view->recoveries.empty()) {
    co_return make_error(EBUSY, "{} evicted nodes await recovery", view->recoveries.size());
  }
  if (loop_.get_time() < next_change_time_) {
    co_return make_error(EBUSY, "a member did not prepare for the previous attempt in time");
  }
  is_changing_version_ = true;
  const ScopeExit allow_joins([this] { is_changing_version_ = false; });
  const Result<> votes = co_await changer_.collect_votes(request.target);
  const Result<> result = co_await submit_edit([view, votes, request](View& next) {
    return votes ? switch_version(next, *view, request.target) : votes;
  });
  if (!votes && votes.error().code == ETIMEDOUT) {
    next_change_time_ =
        loop_.get_time() + kJoinWindowHeartbeatCount * view->timeouts.heartbeat_interval;
  }
  if (!result) {
    count_probe("membership.version_change_abandoned");
    log_warning("abandoned the change to protocol {}: {}", format_version(request.target),
                result.error().to_string());
  }
  co_return result;
}

Task<Result<>> ClusterRequestExecutor::execute(const ForgetRequest& request) {
  return submit_edit([request](View& next) { return forget_node(next, request.node_name); });
}

// The previous daemon of the member has exited, so a refusal alone would leave it in the cluster.
Task<Result<>> ClusterRequestExecutor::execute(SoftwareDeclaration declaration) {
  const Result<> release =
      check_release(fmt::format("node {}", declaration.id.slot), declaration.software_version);
  if (!release) {
    log_warning("{}", release.error().to_string());
    CO_TRY(co_await execute(EvictionRequest{declaration.id}));
    co_return release;
  }
  const Edit edit = [declaration](View& next) { return declare_software(next, declaration); };
  co_return co_await submit_edit(edit);
}

Task<Result<>> ClusterRequestExecutor::execute(EvictionRequest request) {
  const ScopeExit withdraw([&] { evictions_.erase(request.id); });
  while (member_.get_view()->find_member(request.id) != nullptr) {
    evictions_.insert(request.id);
    CO_TRY(co_await submit_edit([request](View& next) -> Result<> {
      if (next.coordinator == request.id) {
        return make_error(EPERM, "node {} is the coordinator, and no other member can succeed it",
                          request.id.slot);
      }
      return {};
    }));
  }
  co_return {};
}

Task<Result<>> ClusterRequestExecutor::submit_edit(Edit edit) {
  const auto pending = std::make_shared<PendingEdit>();
  pending->apply = std::move(edit);
  pending_edits_.push_back(pending);
  trigger_.signal();
  co_return co_await pending->committed.take_value();
}

ClusterRequestExecutor::EditBatch ClusterRequestExecutor::apply_edits(View& next) {
  for (const auto& edit : pending_edits_) {
    edit->result = edit->apply(next);
  }
  return std::exchange(pending_edits_, {});
}

void ClusterRequestExecutor::complete_edits(const EditBatch& edits) {
  for (const auto& edit : edits) {
    edit->committed.set_value(edit->result);
  }
}

}  // namespace rollfs
