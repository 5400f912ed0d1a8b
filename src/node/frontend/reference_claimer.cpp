#include "node/frontend/reference_claimer.h"

#include <cstring>

#include "base/probe.h"
#include "fs/inode/scratch_journal.h"
#include "fs/space/grace_period.h"
#include "membership/read_superblock.h"
#include "membership/view_store.h"
#include "node/superblock_refresh.h"
#include "rpc/call.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kRenewalInterval = 1s;
constexpr Duration kCallTimeout = 5s;
// A member that misses the withdrawal keeps the claim until it expires.
constexpr Duration kWithdrawalTimeout = 1s;

static_assert(2 * (kPollInterval + kRenewalInterval) < GracePeriod::kClaimDeliveryDuration);
static_assert(2 * (kCallTimeout + kRenewalInterval) < ReferenceClaims::kLifetime);

class ReferenceClaimer {
 public:
  ReferenceClaimer(Environment environment, const ClaimingMount& mount)
      : environment_(environment), mount_(mount), tasks_(environment.loop) {}

  Task<> run() {
    EventLoop& loop = environment_.loop;
    tasks_.spawn(follow_views_with_retries());
    while (mount_.protection.may_need_claim(mount_.get_lease_expiry(), loop.get_time())) {
      if (view_ && view_->find_member_with_key(mount_.protection.reservation_key) == nullptr) {
        update_claim();
        update_senders();
      }
      co_await view_changed_.wait_until(loop.get_time() + kPollInterval);
    }
    tasks_.cancel_all();
    std::ignore = co_await run_with_timeout(loop, kWithdrawalTimeout, withdraw_claim());
  }

 private:
  // The members of the last view keep getting renewals while the disk is unavailable.
  Task<> follow_views_with_retries() {
    while (true) {
      std::ignore = co_await follow_views();
      co_await sleep_for(environment_.loop, kPollInterval);
    }
  }

  // Returns only with an error.
  Task<Result<>> follow_views() {
    const DiskSession disk = CO_TRY(co_await mount_.open_disk());
    const Superblock superblock = CO_TRY(co_await read_superblock(*disk.device));
    CO_TRY(check_volume_id(superblock, mount_.volume_id));
    ViewStore store(*disk.device, superblock);
    while (true) {
      const Superblock current = CO_TRY(co_await read_superblock(*disk.device));
      credentials_ = {current.secret, current.rotation.other_secret};
      const ViewPointer view = CO_TRY(co_await store.read_newest_view());
      if (std::exchange(view_, view) != view) {
        view_changed_.notify_all();
      }
      co_await sleep_for(environment_.loop, kPollInterval);
    }
  }

  void update_claim() {
    const TimePoint now = environment_.loop.get_time();
    if (now < next_update_time_) {
      return;
    }
    next_update_time_ = now + kRenewalInterval;
    cached_block_count_ = ScratchJournal::count_blocks(mount_.scratch_memory);
    if (auto ranges = make_record_ranges(mount_.list_references()); ranges != ranges_) {
      count_probe("frontend.references_claimed");
      ranges_ = std::move(ranges);
      ++version_;
    }
  }

  void update_senders() {
    std::erase_if(senders_,
                  [&](const auto& entry) { return view_->find_member(entry.first) == nullptr; });
    for (const Member& member : view_->members) {
      if (version_ > 0 && !senders_.contains(member.id)) {
        senders_.try_emplace(member.id, environment_.loop)
            .first->second.spawn(send_claim({member.host, member.port}));
      }
    }
  }

  // Starts with a renewal, so that no ranges go to a release that refuses them. A member that lacks
  // the claim, also after a live upgrade, answers that with a count of 0.
  Task<> send_claim(Address address) {
    size_t received_count = 0;
    for (uint64_t version = 0;;) {
      if (std::exchange(version, version_) != version_) {
        received_count = ranges_.size();
      }
      const Result<size_t> count = co_await send_ranges(address, received_count);
      const bool has_changed = count && std::exchange(received_count, *count) != *count;
      if (!has_changed || received_count >= ranges_.size()) {
        co_await sleep_for(environment_.loop, count ? kRenewalInterval : kPollInterval);
      }
    }
  }

  // Returns the number of ranges that the member has.
  Task<Result<size_t>> send_ranges(Address address, size_t first_index) {
    first_index = std::min(first_index, ranges_.size());
    const auto part = std::span(ranges_).subspan(
        first_index, std::min(ranges_.size() - first_index, ClaimMessage::kMaxRangeCount));
    const Bytes request =
        encode_claim_message({.claim_id = claim_id_,
                              .version = version_,
                              .total_range_count = static_cast<uint32_t>(ranges_.size()),
                              .first_range_index = static_cast<uint32_t>(first_index),
                              .ranges = {part.begin(), part.end()},
                              .cached_block_count = cached_block_count_});
    const Bytes response = CO_TRY(
        co_await run_with_timeout(environment_.loop, kCallTimeout,
                                  perform_call(environment_, credentials_, std::move(address),
                                               make_inspection_call(request))));
    co_return ByteReader(response).read<Le32>().value();
  }

  Task<Result<>> withdraw_claim() {
    if (std::exchange(senders_, {}).empty()) {
      co_return {};
    }
    ranges_.clear();
    cached_block_count_ = 0;
    ++version_;
    for (const Member& member : view_->members) {
      tasks_.spawn(send_withdrawal({member.host, member.port}));
    }
    co_await tasks_.join();
    co_return {};
  }

  Task<> send_withdrawal(Address address) {
    std::ignore = co_await send_ranges(std::move(address), 0);
  }

  Environment environment_;
  const ClaimingMount& mount_;
  uint64_t claim_id_ = environment_.random.generate_integer();
  PeerCredentials credentials_;
  ViewPointer view_;
  WaitQueue view_changed_;
  std::vector<RecordRange> ranges_;
  uint32_t cached_block_count_ = 0;
  uint64_t version_ = 0;
  TimePoint next_update_time_ = TimePoint::min();
  std::map<NodeId, TaskScope> senders_;
  TaskScope tasks_;
};

}  // namespace

Task<> claim_references(Environment environment, ClaimingMount mount) {
  ReferenceClaimer claimer(environment, mount);
  co_await claimer.run();
}

}  // namespace rollfs
