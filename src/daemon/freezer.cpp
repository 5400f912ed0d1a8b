#include "daemon/freezer.h"

#include <poll.h>

#include "base/log.h"
#include "base/scope_exit.h"
#include "daemon/changing_commands.h"
#include "fs/snapshot/snapshot_service.h"
#include "node/control/control_protocol.h"
#include "node/control/inspection_protocol.h"
#include "node/incarnation.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr Duration kFlushRetryDelay = 100ms;
constexpr Duration kQueryRetryDelay = 100ms;
constexpr Duration kCoordinatorTimeout = 10s;
constexpr size_t kMaxJobCount = 64;

// The commands of release 1.2.1 name none.
std::string get_job(const Json& query) {
  return get_control_argument<std::string>(query, "job").value_or("");
}

bool has_disconnected(int socket) {
  pollfd descriptor{.fd = socket};
  return ::poll(&descriptor, 1, 0) > 0;
}

}  // namespace

Freezer::Freezer(EventLoop& loop, Node& node, FuseSession& session, InspectionService& inspection,
                 ChangePolicy thawed_policy, const bool& is_upgrading)
    : loop_(loop),
      node_(node),
      session_(session),
      inspection_(inspection),
      thawed_policy_(thawed_policy),
      is_upgrading_(is_upgrading) {
  inspection.add_query(kFreezeQuery, std::bind_front(&Freezer::answer_freeze, this));
  inspection.add_query(kThawQuery, std::bind_front(&Freezer::answer_thaw, this));
  inspection.add_query(kFreezeStateQuery, std::bind_front(&Freezer::answer_state, this));
  node.set_admission_handler([this] { return prepare_incarnation(); });
  update_policy();
}

Task<Result<Json>> Freezer::run_command(ControlHandler handler, ControlRequest request) {
  if (!is_changing_command(request.message)) {
    co_return co_await handler(std::move(request));
  }
  if (thawed_policy_ == ChangePolicy::kFail) {
    co_return make_error(EROFS, "a snapshot mount cannot change its disk");
  }
  while (is_active()) {
    co_await thawed_.wait();
    if (has_disconnected(request.connection)) {
      co_return make_error(ECANCELED, "the client has exited during a freeze");
    }
  }
  ++running_change_count_;
  const ScopeExit end_change([this] {
    --running_change_count_;
    change_ended_.notify_all();
  });
  co_return co_await handler(std::move(request));
}

Task<> Freezer::prepare_incarnation() {
  co_await follow_coordinator();
  if (Incarnation* incarnation = node_.find_incarnation()) {
    incarnation->get_filesystem().resume_held_seals();
    if (is_flushed_) {
      std::ignore = co_await incarnation->get_filesystem().suspend_background_changes();
    }
  }
}

Task<> Freezer::follow_coordinator() {
  update_policy();  // For the new incarnation.
  const uint64_t command_count = command_count_;
  const Result<Json> state =
      co_await run_with_timeout(loop_, kCoordinatorTimeout, query_coordinator());
  if (command_count != command_count_) {
    co_return;
  }
  if (!state) {
    // Another node may have used the volume while no frozen one was a member. The thaw will fail,
    // or has been missed, so the freeze has no use any more.
    was_interrupted_ |= is_active();
    cancel_freeze();
    co_return;
  }
  jobs_ = get_control_argument<std::vector<std::string>>(*state, "jobs").value_or(jobs_);
  was_interrupted_ = get_control_argument<bool>(*state, "was_interrupted").value_or(false);
  const uint64_t remaining_ms = get_control_argument<uint64_t>(*state, "remaining_ms").value_or(0);
  if (remaining_ms > 0) {
    std::ignore = start_freeze(remaining_ms);
  } else {
    cancel_freeze();
  }
}

Task<Result<Json>> Freezer::query_coordinator() {
  const Json query = {{"name", kFreezeStateQuery}};
  while (true) {
    const NodeStatus status = node_.get_status();
    const Member* coordinator = status.view->find_member(status.view->coordinator);
    if (status.is_coordinator || coordinator == nullptr) {
      co_return make_error(EOPNOTSUPP);
    }
    if (Result<Json> state = co_await inspection_.query_member(coordinator->id.slot, query)) {
      co_return state;
    }
    co_await sleep_for(loop_, kQueryRetryDelay);
  }
}

Duration Freezer::get_remaining_time() const {
  return deadline_ ? std::max(*deadline_ - loop_.get_time(), Duration{}) : Duration{};
}

// The kernel gets a page despite the freeze if it needs that to change its cached size, or for a
// copy such as sendfile(). A store can then reach the page, and its write-back cannot wait.
bool Freezer::has_passed_stores() const {
  return is_flushed_ && session_.get_statistics().get_write_back_count() != write_back_count_;
}

Task<Result<Json>> Freezer::answer_freeze(Json query) {
  const auto timeout_ms = CO_TRY(get_control_argument<uint64_t>(query, "timeout_ms"));
  ++command_count_;
  CO_TRY(start_freeze(timeout_ms));
  std::erase(jobs_, get_job(query));
  if (jobs_.size() >= kMaxJobCount) {
    jobs_.erase(jobs_.begin());
  }
  jobs_.push_back(get_job(query));
  co_return co_await answer_state(std::move(query));
}

Task<Result<Json>> Freezer::answer_thaw(Json query) {
  const std::string job = get_job(query);
  if (!jobs_.empty() && !job.empty() && job != jobs_.back() && std::erase(jobs_, job) > 0) {
    co_return Json{{"was_superseded", true}};
  }
  Result<Json> previous_state = co_await answer_state(std::move(query));
  ++command_count_;
  cancel_freeze();
  was_interrupted_ = false;
  if (!jobs_.empty() && jobs_.back() == job) {
    jobs_.back().clear();
  }
  co_return previous_state;
}

Task<Result<Json>> Freezer::answer_state(Json /*query*/) {
  co_return Json{{"is_frozen", is_flushed_},
                 {"remaining_ms", get_remaining_time() / 1ms},
                 {"was_interrupted", was_interrupted_ || has_passed_stores()},
                 {"has_passed_stores", has_passed_stores()},
                 {"jobs", jobs_}};
}

Result<> Freezer::start_freeze(uint64_t timeout_ms) {
  if (std::cmp_greater(timeout_ms, kMaxFreezeTimeout / 1ms)) {
    return make_error(EINVAL, "timeout_ms is {}, above the limit of {}", timeout_ms,
                      kMaxFreezeTimeout / 1ms);
  }
  if (is_upgrading_) {
    return make_error(EBUSY, "a live upgrade is in progress");
  }
  if (!is_active()) {
    log_info("freezing for at most {} ms", timeout_ms);
    flush_task_.spawn(flush_changes());
    expiry_task_.spawn(expire_freeze());
  }
  const TimePoint deadline = loop_.get_time() + std::chrono::milliseconds(timeout_ms);
  deadline_ = std::max(deadline, deadline_.value_or(deadline));
  update_policy();
  return {};
}

void Freezer::cancel_freeze() {
  if (is_active()) {
    log_info("thawed");
    expiry_task_.cancel_all();
    end_freeze();
  }
}

void Freezer::end_freeze() {
  flush_task_.cancel_all();
  deadline_.reset();
  is_flushed_ = false;
  thawed_.notify_all();
  update_policy();
}

Task<> Freezer::flush_changes() {
  while (running_change_count_ > 0) {
    co_await change_ended_.wait();
  }
  const RequestStatistics& statistics = session_.get_statistics();
  do {
    co_await session_.drain_changes();
    write_back_count_ = statistics.get_write_back_count();
    while (!co_await flush_filesystem()) {  // The node is rejoining.
      co_await sleep_for(loop_, kFlushRetryDelay);
    }
  } while (write_back_count_ != statistics.get_write_back_count());
  is_flushed_ = true;
}

// The first flush can need the space that the background changes free.
Task<Result<>> Freezer::flush_filesystem() {
  CO_TRY(co_await node_.flush_data());
  if (node_.get_status().state == NodeState::kLeaving) {
    co_return {};
  }
  CO_TRY(co_await node_.run_with_filesystem(&ClusterFilesystem::suspend_background_changes));
  CO_TRY(co_await node_.flush_data());
  CO_TRY(co_await node_.run_with_filesystem(&ClusterFilesystem::flush_accounting));
  co_return co_await node_.flush_data();
}

Task<> Freezer::expire_freeze() {
  while (get_remaining_time() > Duration{}) {
    co_await sleep_for(loop_, get_remaining_time());
  }
  was_interrupted_ = true;
  log_warning("the freeze has reached its timeout without a thaw");
  end_freeze();
}

void Freezer::update_policy() {
  const bool must_wait = is_active() && thawed_policy_ == ChangePolicy::kStart;
  session_.set_change_policy(must_wait ? ChangePolicy::kWait : thawed_policy_);
  thaw_wait_.reset();
  Incarnation* incarnation = node_.find_incarnation();
  if (incarnation == nullptr) {
    return;
  }
  incarnation->get_filesystem().get_snapshots().set_maintenance_enabled(
      !is_active() && thawed_policy_ == ChangePolicy::kStart);
  incarnation->get_filesystem().set_seals_held(must_wait, held_seal_files_);
  if (!is_active()) {
    incarnation->get_filesystem().resume_background_changes();
  }
  if (must_wait) {
    thaw_wait_.emplace(incarnation->get_locks().get_wait_ledger().add_remote_wait());
  }
}

}  // namespace rollfs
