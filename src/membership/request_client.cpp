#include "membership/request_client.h"

#include "base/log.h"
#include "membership/view_transition.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

constexpr Duration kFirstRetryDelay = 10ms;

Duration get_next_delay(Duration delay, const LocalMember& member) {
  return std::min(2 * delay, member.get_timeouts().heartbeat_interval);
}

// Any other error comes from the network, a change of coordinator or a temporary state.
bool is_final_error(const Error& error) {
  return error.code == EPERM || error.code == EINVAL || error.code == ENOSPC;
}

// Becomes false at a finalize, since protocol 1.3 has no failure domains.
bool lists_failure_domain(const View& view, NodeId id, const MembershipOptions& options) {
  return view.find_member(id)->failure_domain ==
         get_listed_failure_domain(view, options.failure_domain);
}

Task<Result<>> call_coordinator(MembershipContext& context, ViewPointer view,
                                ClusterRequest request) {
  const Member& coordinator = *view->find_member(view->coordinator);
  const Result<Bytes> response = co_await context.messenger.call(
      {coordinator.host, coordinator.port},
      encode_membership_message(std::move(request), view->active_version), view->timeouts.silence);
  if (response) {
    co_return {};
  }
  if (response.error().message.empty()) {
    co_return add_context(response.error(),
                          fmt::format("the coordinator, node '{}'", coordinator.node_name));
  }
  co_return Failure(response.error());
}

}  // namespace

Task<Result<>> send_cluster_request(MembershipContext& context, LocalMember& member,
                                    const VersionChanger& changer, ClusterRequest request) {
  const Duration timeout = get_cluster_request_timeout(member.get_timeouts());
  const TimePoint deadline = context.loop.get_time() + timeout;
  for (Duration delay = kFirstRetryDelay;; delay = get_next_delay(delay, member)) {
    const Result<> result = co_await call_coordinator(context, member.get_view(), request);
    if (result) {
      break;
    }
    if (is_final_error(result.error())) {
      co_return result;
    }
    if (context.loop.get_time() >= deadline) {
      co_return make_error(ETIMEDOUT, "not confirmed within {} s: {}", timeout / 1s,
                           result.error().to_string());
    }
    co_await sleep_for(context.loop, delay);
  }
  const auto* change = std::get_if<VersionChangeRequest>(&request);
  while (change != nullptr &&
         (member.get_view()->active_version != change->target || changer.is_in_progress())) {
    if (!co_await member.wait_for_change(deadline)) {
      co_return make_error(ETIMEDOUT,
                           "protocol {} was activated, but not every member confirmed it within "
                           "{} s",
                           format_version(change->target), timeout / 1s);
    }
  }
  co_return {};
}

Task<> declare_own_software(MembershipContext& context, LocalMember& member) {
  for (Duration delay = kFirstRetryDelay;; delay = get_next_delay(delay, member)) {
    const ViewPointer view = member.get_view();
    const SoftwareDeclaration declaration{
        member.get_id(), context.options.software_version, context.options.supported_versions,
        get_listed_failure_domain(*view, context.options.failure_domain)};
    const Member& entry = *view->find_member(declaration.id);
    if (entry.software_version == declaration.software_version &&
        entry.supported_versions == declaration.supported_versions &&
        lists_failure_domain(*view, declaration.id, context.options)) {
      while (lists_failure_domain(*member.get_view(), declaration.id, context.options)) {
        co_await member.wait_for_change();
      }
      delay = kFirstRetryDelay;
      continue;
    }
    const Result<> result = co_await call_coordinator(context, view, declaration);
    if (!result && is_final_error(result.error())) {
      log_warning("the view keeps listing rollfs {} for this node: {}", entry.software_version,
                  result.error().to_string());
      while (member.get_view() == view) {
        co_await member.wait_for_change();
      }
    }
    co_await sleep_for(context.loop, delay);
  }
}

}  // namespace rollfs
