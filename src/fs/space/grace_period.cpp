#include "fs/space/grace_period.h"

#include <algorithm>
#include <set>

#include "base/scope_exit.h"
#include "rpc/call.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kQueryInterval = 100ms;
constexpr StateSection kSection{"fs.grace_period"};

// A skipped view can have held the whole recovery of a departed member.
bool may_show_new_failure(const View& previous, const View& view) {
  return std::ranges::any_of(view.recoveries,
                             [&](const PendingRecovery& recovery) {
                               return previous.find_recovery(recovery.id) == nullptr;
                             }) ||
         (view.epoch > previous.epoch + 1 &&
          std::ranges::any_of(previous.members, [&](const Member& member) {
            return view.find_member(member.id) == nullptr;
          }));
}

bool has_absent_node(const View& view) {
  std::set<std::string_view> member_names;
  for (const Member& member : view.members) {
    member_names.insert(member.node_name);
  }
  return member_names.size() < view.registered_nodes.size();
}

}  // namespace

void GracePeriod::apply_view(std::shared_ptr<const View> view) {
  if (view_ ? may_show_new_failure(*view_, *view) : !view->recoveries.empty()) {
    handle_failure();
  } else if (view_ && !view_->recoveries.empty()) {
    start_periods(kDuration);
    start_disk_probes();
  }
  if (!std::exchange(view_, std::move(view)) && view_->recoveries.empty()) {
    await_earlier_claims();
  }
}

// A claimer learns of a new member only from the view on the disk. Its own node need not be absent,
// since it restores its references as a member.
void GracePeriod::await_earlier_claims() {
  const Member* const coordinator = view_->find_member(view_->coordinator);
  const bool expects_claim =
      has_absent_node(*view_) || coordinator == nullptr || is_active(GraceKind::kClaimDelivery);
  if (!expects_claim && coordinator->id.slot == volume_.slot) {
    return;
  }
  const TimePoint end_time = get_time() + kClaimDeliveryDuration;
  get_period(GraceKind::kClaimDelivery).end_time = end_time;
  if (!expects_claim) {
    query_task_.spawn(query_claims({coordinator->host, coordinator->port}, end_time));
  }
}

// Ends kClaimDelivery if the member at `address` neither has nor awaits a claim, unless a failure
// has moved its `end_time`.
Task<> GracePeriod::query_claims(Address address, TimePoint end_time) {
  const Bytes query = make_inspection_call(
      encode_claim_message({.claim_id = ClaimMessage::kQueryId, .version = view_->epoch}));
  while (get_time() < end_time) {
    const Result<Bytes> response = co_await run_with_timeout(
        volume_.get_loop(), kClaimDeliveryDuration,
        perform_call(volume_.environment,
                     {volume_.superblock.secret, volume_.superblock.rotation.other_secret}, address,
                     query));
    if (!response || get_period(GraceKind::kClaimDelivery).end_time != end_time) {
      co_return;
    }
    if (*response == Bytes(sizeof(Le32))) {
      end_period(GraceKind::kClaimDelivery);
      co_return;
    }
    co_await sleep_for(volume_.get_loop(), kQueryInterval);
  }
}

void GracePeriod::handle_failure() {
  last_failure_time_ = volume_.get_loop().get_time();
  start_periods(kDuration);
  start_disk_probes();
}

void GracePeriod::start_periods(Duration duration) {
  get_period(GraceKind::kFailure).end_time = get_time() + duration;
  get_period(GraceKind::kRevocable).end_time = get_time() + duration;
  if (duration > 0s) {
    get_period(GraceKind::kClaimDelivery).end_time = get_time() + kClaimDeliveryDuration;
  }
}

void GracePeriod::end_period(GraceKind kind) {
  Period& period = get_period(kind);
  period.end_time = std::min(period.end_time, get_time());
  period.ended.notify_all();
}

void GracePeriod::end_all_periods() {
  for (const GraceKind kind :
       {GraceKind::kClaimDelivery, GraceKind::kFailure, GraceKind::kRevocable}) {
    end_period(kind);
  }
}

Result<Bytes> GracePeriod::receive_claim(ByteSpan request) {
  const ClaimMessage message = TRY(decode_claim_message(request));
  Bytes response;
  if (message.claim_id == ClaimMessage::kQueryId) {
    const bool may_have_claim = !view_ || view_->epoch < message.version || !claims_.is_empty() ||
                                is_active(GraceKind::kClaimDelivery);
    append_packed(response, Le32(may_have_claim ? 1 : 0));
    return response;
  }
  append_packed(response, Le32(claims_.apply_message(message, get_time())));
  notify_unclaimed_orphans();
  start_disk_probes();
  return response;
}

Task<> GracePeriod::wait_until_unclaimed(RecordNumber number) {
  ++waiting_count_;
  const ScopeExit end_wait([this] { --waiting_count_; });
  start_disk_probes();
  while (is_claimed(number)) {
    co_await claim_released_.wait();
  }
}

uint64_t GracePeriod::get_claimed_block_count() const {
  constexpr uint64_t kMinBlocksPerExtentNode = 16;
  constexpr uint64_t kMetadataBlockCount = 256;
  const uint64_t count = data_restoration_count_ > 0 ? 0 : claims_.get_cached_block_count();
  return count == 0 ? 0 : count + (count / kMinBlocksPerExtentNode) + kMetadataBlockCount;
}

void GracePeriod::notify_unclaimed_orphans() {
  const uint64_t release_count = claims_.get_release_count();
  if (std::exchange(notified_release_count_, release_count) != release_count) {
    claim_released_.notify_all();
  }
}

Duration GracePeriod::get_remaining_time(GraceKind kind) const {
  return periods_.at(static_cast<size_t>(kind)).end_time - get_time();
}

Duration GracePeriod::get_time_since_end() const {
  const Duration duration = -std::max(get_remaining_time(GraceKind::kClaimDelivery),
                                      get_remaining_time(GraceKind::kRevocable));
  return is_active(GraceKind::kFailure)
             ? duration
             : std::min(duration, -get_remaining_time(GraceKind::kFailure));
}

Task<> GracePeriod::defer_orphan(GraceKind kind, Duration duration) {
  ++waiting_count_;
  const ScopeExit end_wait([this] { --waiting_count_; });
  start_disk_probes();
  const TimePoint start_time = get_time();
  co_await wait_for_period(kind, start_time + duration);
  co_await wait_for_period(GraceKind::kClaimDelivery, start_time + kClaimDeliveryDuration);
}

// Returns at the end of the period or at `deadline`, which is in the scale of get_time().
Task<> GracePeriod::wait_for_period(GraceKind kind, TimePoint deadline) {
  Period& period = get_period(kind);
  for (bool has_ended = false; !has_ended && get_time() < std::min(deadline, period.end_time);) {
    const Duration remaining_time = std::min(deadline, period.end_time) - get_time();
    has_ended = co_await period.ended.wait_until(volume_.get_loop().get_time() +
                                                 std::max(remaining_time, kProbeInterval));
  }
}

// The successor receives the claims again. Any remaining time makes it wait for them.
void GracePeriod::save_state(StateWriter& writer) const {
  const Duration remaining_time =
      std::max({get_remaining_time(GraceKind::kFailure),
                waiting_count_ == 0 ? 0s : get_remaining_time(GraceKind::kRevocable),
                claims_.is_empty() ? 0s : kClaimDeliveryDuration});
  if (remaining_time > 0s) {
    writer.write_section(kSection, [&] { writer.write(remaining_time); });
  }
}

// Also ends the initial period of kRevocable, which each upgrade would otherwise start again.
void GracePeriod::restore_state(StateReader& reader) {
  Duration remaining_time = get_remaining_time(GraceKind::kFailure);
  reader.read_section(kSection, [&] { reader.read_into(remaining_time); });
  last_failure_time_ = volume_.get_loop().get_time();
  start_periods(std::clamp<Duration>(remaining_time, 0s, kDuration));
}

TimePoint GracePeriod::get_time() const {
  return std::min(volume_.get_loop().get_time(), stall_start_time_) - stall_duration_;
}

void GracePeriod::start_disk_probes() {
  if (tasks_.get_task_count() == 0) {
    tasks_.spawn(run_disk_probes());
  }
}

Task<> GracePeriod::run_disk_probes() {
  EventLoop& loop = volume_.get_loop();
  while (waiting_count_ > 0 || is_active(GraceKind::kFailure) || !claims_.is_empty()) {
    stall_start_time_ = loop.get_time() + kProbeInterval;
    std::ignore = co_await volume_.disk.read(0, volume_.superblock.sector_size);
    stall_duration_ += std::max<Duration>(loop.get_time() - stall_start_time_, 0s);
    stall_start_time_ = TimePoint::max();
    claims_.remove_expired_claims(get_time());
    notify_unclaimed_orphans();
    co_await sleep_for(loop, kProbeInterval);
  }
}

}  // namespace rollfs
