#include "membership/quarantine/keeper.h"

#include "base/log.h"
#include "base/probe.h"
#include "membership/quarantine/transition.h"
#include "rpc/protocol_version.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// A successor of the keeper extends the quarantines by at most this.
constexpr Duration kClockCommitInterval = 5min;
constexpr int kImmediateAttemptCount = 3;

}  // namespace

QuarantineKeeper::QuarantineKeeper(EventLoop& loop, BlockDevice& disk, const Superblock& superblock,
                                   Callbacks callbacks)
    : loop_(loop), disk_(disk), superblock_(superblock), callbacks_(std::move(callbacks)) {
  tasks_.spawn(run());
  tasks_.spawn(run_clock());
}

Task<> QuarantineKeeper::execute_request(QuarantineRequest request, TimePoint write_time) {
  const auto pending = std::make_shared<PendingRequest>(
      PendingRequest{std::move(request), write_time + kMinQuarantineDuration});
  requests_.push_back(pending);
  work_arrived_.notify_all();
  while (!pending->is_complete) {
    co_await round_finished_.wait();
  }
}

Task<> QuarantineKeeper::run() {
  if (std::ranges::any_of(callbacks_.get_view().quarantine.redirections, &Redirection::is_moving)) {
    count_probe("quarantine.round_inherited");
    co_await callbacks_.commit_change([](View& next) { finish_moves(next, {{0, UINT64_MAX}}); });
  }
  while (true) {
    const Batch batch = list_due_requests();
    if (batch.empty() && !is_release_due()) {
      co_await work_arrived_.wait();
      continue;
    }
    const std::vector<DiskRange> failed_ranges = co_await run_round(batch);
    for (const auto& request : batch) {
      record_attempt(*request, failed_ranges);
    }
    std::erase_if(requests_, std::mem_fn(&PendingRequest::is_complete));
    round_finished_.notify_all();
  }
}

Task<> QuarantineKeeper::run_clock() {
  while (true) {
    co_await sleep_for(loop_, 1s);
    if (!callbacks_.get_view().quarantine.is_empty() && callbacks_.is_disk_working()) {
      ++uncommitted_time_;
    }
    work_arrived_.notify_all();
  }
}

QuarantineKeeper::Batch QuarantineKeeper::list_due_requests() const {
  Batch batch = requests_;
  std::erase_if(batch, [this](const auto& request) {
    return request->attempt_count >= kImmediateAttemptCount && loop_.get_time() < request->deadline;
  });
  return batch;
}

bool QuarantineKeeper::is_release_due() const {
  if (callbacks_.get_view().quarantine.is_empty()) {
    return false;
  }
  View next = callbacks_.get_view();
  next.quarantine.time += uncommitted_time_;
  const Quarantine unchanged = next.quarantine;
  release_expired_entries(next);
  return (may_shorten() && release_excess_entries(next, superblock_)) ||
         next.quarantine != unchanged || uncommitted_time_ >= kClockCommitInterval;
}

// The spare space that one shortening abandons is free after the next one.
bool QuarantineKeeper::may_shorten() const { return loop_.get_time() >= next_shortening_time_; }

Task<std::vector<DiskRange>> QuarantineKeeper::run_round(const Batch& batch) {
  std::vector<DiskRange> failed_ranges;
  co_await callbacks_.commit_change([&](View& next) { failed_ranges = start_round(next, batch); });
  std::vector<Task<Result<>>> copies;
  for (const Redirection& redirection : callbacks_.get_view().quarantine.redirections) {
    if (redirection.is_moving()) {
      copies.push_back(copy_range(redirection, failed_ranges));
    }
  }
  if (!batch.empty() || !copies.empty()) {
    co_await callbacks_.wait_for_members();
  }
  if (!copies.empty()) {
    std::ignore = co_await run_all(loop_, std::move(copies));
    co_await callbacks_.commit_change(
        [&](View& next) { finish_moves(next, merge_ranges(failed_ranges)); });
  }
  co_return merge_ranges(std::move(failed_ranges));
}

std::vector<DiskRange> QuarantineKeeper::start_round(View& next, const Batch& batch) {
  if (!has_feature(next.active_version, kQuarantineFeature)) {
    return {};
  }
  next.quarantine.time += std::exchange(uncommitted_time_, {});
  std::vector<DiskRange> withheld_ranges;
  std::vector<DiskRange> redirected_ranges;
  for (const auto& request : batch) {
    std::ranges::copy(request->remainder.withheld_ranges, std::back_inserter(withheld_ranges));
    std::ranges::copy(request->remainder.redirected_ranges, std::back_inserter(redirected_ranges));
  }
  withhold_ranges(next, withheld_ranges);
  std::vector<DiskRange> remainder =
      start_redirections(next, superblock_, merge_ranges(std::move(redirected_ranges)));

  release_expired_entries(next);
  if (may_shorten() && release_excess_entries(next, superblock_)) {
    count_probe("quarantine.shortened");
    log_warning("view {} ends the oldest quarantines early, since spare space is short",
                next.epoch);
    next_shortening_time_ = loop_.get_time() + kMinQuarantineDuration;
  }
  return remainder;
}

// A copy that may have been repeated has made its destination useless.
Task<Result<>> QuarantineKeeper::copy_range(Redirection move,
                                            std::vector<DiskRange>& failed_ranges) {
  const Result<Buffer> content = co_await disk_.read(move.location, move.size);
  const TimePoint issue_time = loop_.get_time();
  if (!content || !co_await disk_.write(move.destination, {*content}, Durability::kDurable) ||
      disk_.may_have_repeated_write(issue_time)) {
    count_probe("quarantine.copy_failed");
    failed_ranges.push_back({move.offset, move.size});
  }
  co_return {};
}

void QuarantineKeeper::record_attempt(PendingRequest& request,
                                      const std::vector<DiskRange>& failed_ranges) {
  std::vector<DiskRange> remainder;
  for (const DiskRange& range : request.remainder.redirected_ranges) {
    std::ranges::copy(find_overlaps(failed_ranges, range), std::back_inserter(remainder));
  }
  request.remainder = {.redirected_ranges = merge_ranges(std::move(remainder))};
  const size_t range_count = request.remainder.redirected_ranges.size();
  request.is_complete = range_count == 0 || ++request.attempt_count > kImmediateAttemptCount;
  if (request.is_complete && range_count > 0) {
    count_probe("quarantine.range_not_moved");
    log_warning("cannot redirect {} ranges, so a late write to them was tolerated for only {} s",
                range_count, kMinQuarantineDuration.count());
  }
}

}  // namespace rollfs
