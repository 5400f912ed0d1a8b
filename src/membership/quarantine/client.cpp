#include "membership/quarantine/client.h"

#include "base/scope_exit.h"
#include "rpc/protocol_version.h"

namespace rollfs {

// A request is lost if its receiver is not the coordinator yet, fails, or is upgraded.
Task<> QuarantineClient::send_request(QuarantineRequest request) {
  request.id = context_.environment.random.generate_integer();
  pending_ids_.insert(request.id);
  const ScopeExit forget_request([&] { pending_ids_.erase(request.id); });
  while (pending_ids_.contains(request.id) &&
         has_feature(member_.get_view()->active_version, kQuarantineFeature)) {
    member_.send_message(member_.get_view()->coordinator, request);
    const TimePoint deadline = context_.loop.get_time() + member_.get_timeouts().heartbeat_interval;
    while (pending_ids_.contains(request.id) && co_await response_arrived_.wait_until(deadline)) {
    }
  }
}

void QuarantineClient::handle_message(NodeId /*sender*/, const QuarantineResponse& response) {
  pending_ids_.erase(response.id);
  response_arrived_.notify_all();
}

// The coordinator repeats its query.
void QuarantineClient::handle_message(NodeId sender, const QuarantineQuery& query) {
  if (member_.get_view()->epoch >= query.epoch &&
      !context_.volume_disk.is_accessing_moving_range()) {
    member_.send_message(sender, QuarantineConfirmation{query.epoch});
  }
}

}  // namespace rollfs
