#include "membership/quarantine/server.h"

#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

constexpr Duration kFirstQueryInterval = 5ms;
constexpr Duration kMaxQueryInterval = 100ms;

}  // namespace

QuarantineServer::QuarantineServer(MembershipContext& context, LocalMember& member,
                                   ClusterRequestExecutor& edits,
                                   const std::set<NodeId>& expired_ids)
    : context_(context),
      member_(member),
      edits_(edits),
      expired_ids_(expired_ids),
      manager_(context.loop, context.writable_disk, context.superblock,
               {.get_view = [this]() -> const View& { return *member_.get_view(); },
                .commit_change = std::bind_front(&QuarantineServer::commit_change, this),
                .wait_for_members = [this] { return wait_for_members(); },
                .is_disk_working =
                    [this] { return context_.loop.get_time() < member_.get_lease_expiry(); }}) {}

void QuarantineServer::handle_message(NodeId sender, const QuarantineRequest& request) {
  if (running_request_ids_.insert(request.id).second) {
    tasks_.spawn(answer_request(sender, request));
  }
}

void QuarantineServer::handle_message(NodeId sender, const QuarantineConfirmation& confirmation) {
  if (confirmation.epoch == queried_epoch_ && unconfirmed_ids_.erase(sender) > 0 &&
      unconfirmed_ids_.empty()) {
    all_confirmed_.notify_all();
  }
}

Task<> QuarantineServer::answer_request(NodeId sender, QuarantineRequest request) {
  const uint64_t id = request.id;
  co_await manager_.execute_request(std::move(request));
  running_request_ids_.erase(id);
  const View& view = *member_.get_view();
  if (view.find_member(sender) != nullptr && has_feature(view.active_version, kQuarantineFeature)) {
    member_.send_message(sender, QuarantineResponse{id});
  }
}

Task<> QuarantineServer::commit_change(std::function<void(View&)> change) {
  std::ignore = co_await edits_.submit_edit([change](View& next) -> Result<> {
    change(next);
    return {};
  });
}

Task<> QuarantineServer::wait_for_members() {
  const ViewPointer view = member_.get_view();
  queried_epoch_ = view->epoch;
  const auto inserter = std::inserter(unconfirmed_ids_, unconfirmed_ids_.end());
  std::ranges::transform(view->members, inserter, &Member::id);
  std::ranges::transform(view->recoveries, inserter, &PendingRecovery::id);
  for (Duration interval = kFirstQueryInterval;
       has_feature(member_.get_view()->active_version, kQuarantineFeature);
       interval = std::min(2 * interval, kMaxQueryInterval)) {
    std::erase_if(unconfirmed_ids_, [this](NodeId id) { return !may_access_disk(id); });
    if (unconfirmed_ids_.empty()) {
      break;
    }
    for (const NodeId id : std::vector(unconfirmed_ids_.begin(), unconfirmed_ids_.end())) {
      if (member_.get_view()->find_member(id) != nullptr) {
        member_.send_message(id, QuarantineQuery{queried_epoch_});
      }
    }
    co_await all_confirmed_.wait_until(context_.loop.get_time() + interval);
  }
}

bool QuarantineServer::may_access_disk(NodeId id) const {
  const PendingRecovery* recovery = member_.get_view()->find_recovery(id);
  return recovery != nullptr ? recovery->replayer == NodeId{} && !expired_ids_.contains(id)
                             : member_.get_view()->find_member(id) != nullptr;
}

}  // namespace rollfs
