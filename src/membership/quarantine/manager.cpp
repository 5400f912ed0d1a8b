#include "membership/quarantine/manager.h"

#include "base/copy_bytes.h"
#include "base/log.h"
#include "base/probe.h"
#include "disk/verified_write.h"
#include "disk/zero_filling_read.h"
#include "format/sector.h"
#include "membership/quarantine/transition.h"
#include "rpc/protocol_version.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// A successor of the manager extends the quarantines by at most this.
constexpr Duration kClockCommitInterval = 5min;
constexpr int kImmediateAttemptCount = 3;
// The first round moves the redirections home, and the second one frees their spare space.
constexpr int kEndingRoundCount = 2;

// As a replay does, a move home keeps each sector of a group that has a higher version there. Only
// a disk that has lost a write to the spare space can cause that.
Task<Result<Buffer>> read_moved_content(BlockDevice& disk, const Superblock& superblock,
                                        Redirection move) {
  Buffer content = CO_TRY(co_await read_or_zero_fill(disk, move.location, move.size));
  if (move.destination != move.offset || move.offset < superblock.get_group_offset(0)) {
    co_return content;
  }
  const Buffer home = CO_TRY(co_await read_or_zero_fill(disk, move.offset, move.size));
  content = Buffer::copy_from(content.get_span());
  for (size_t position = 0; position < move.size; position += superblock.sector_size) {
    const MutableByteSpan sector =
        content.get_mutable_span().subspan(position, superblock.sector_size);
    const ByteSpan home_sector = home.get_span().subspan(position, superblock.sector_size);
    const uint64_t offset = move.offset + position;
    const Result<Metadata> moved = decode_metadata(sector, superblock.volume_id, offset);
    const Result<Metadata> stored = decode_metadata(home_sector, superblock.volume_id, offset);
    if (moved && stored && stored->version > moved->version) {
      log_error("the spare copy of the sector at offset {} has version {} instead of {}", offset,
                moved->version, stored->version);
      copy_bytes(home_sector, sector.begin());
    }
  }
  co_return content;
}

}  // namespace

QuarantineManager::QuarantineManager(EventLoop& loop, BlockDevice& disk,
                                     const Superblock& superblock, Callbacks callbacks)
    : loop_(loop), disk_(disk), superblock_(superblock), callbacks_(std::move(callbacks)) {
  tasks_.spawn(run());
  tasks_.spawn(run_clock());
}

Task<> QuarantineManager::execute_request(QuarantineRequest request) {
  const auto pending = std::make_shared<PendingRequest>(
      PendingRequest{std::move(request), get_quarantine_time() + kQuarantineDuration});
  requests_.push_back(pending);
  work_arrived_.notify_all();
  while (!pending->is_complete) {
    co_await round_finished_.wait();
  }
}

Task<> QuarantineManager::run() {
  if (std::ranges::any_of(callbacks_.get_view().quarantine.redirections, &Redirection::is_moving)) {
    count_probe("quarantine.round_inherited");
    co_await callbacks_.commit_change([](View& next) { finish_moves(next, {{0, UINT64_MAX}}); });
  }
  while (true) {
    if (!is_round_due()) {
      co_await work_arrived_.wait();
      continue;
    }
    const Batch batch = requests_;
    const std::vector<DiskRange> failed_ranges = co_await run_round(batch);
    for (const auto& request : batch) {
      record_attempt(*request, failed_ranges);
    }
    std::erase_if(requests_, std::mem_fn(&PendingRequest::is_complete));
    round_finished_.notify_all();
  }
}

Task<> QuarantineManager::run_clock() {
  while (true) {
    co_await sleep_for(loop_, 1s);
    if ((!callbacks_.get_view().quarantine.is_empty() || !requests_.empty()) &&
        callbacks_.is_disk_working()) {
      ++uncommitted_time_;
    }
    work_arrived_.notify_all();
  }
}

std::chrono::seconds QuarantineManager::get_quarantine_time() const {
  return callbacks_.get_view().quarantine.time + uncommitted_time_;
}

bool QuarantineManager::is_round_due() const {
  const Quarantine& quarantine = callbacks_.get_view().quarantine;
  const std::chrono::seconds time = get_quarantine_time();
  const auto is_due = [&](const auto& request) {
    return request->retry_time <= loop_.get_time() || request->expiry <= time;
  };
  const auto has_expired = [&](const auto& entry) {
    return entry.start_time + kQuarantineDuration <= time;
  };
  return std::ranges::any_of(requests_, is_due) ||
         std::ranges::any_of(quarantine.withheld_ranges, has_expired) ||
         std::ranges::any_of(quarantine.redirections, has_expired) ||
         (quarantine.is_exhausted && requests_.empty()) ||
         uncommitted_time_ >= kClockCommitInterval;
}

Task<std::vector<DiskRange>> QuarantineManager::run_round(const Batch& batch) {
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

std::vector<DiskRange> QuarantineManager::start_round(View& next, const Batch& batch) {
  if (!has_feature(next.active_version, kQuarantineFeature)) {
    return {};
  }
  next.quarantine.time += std::exchange(uncommitted_time_, {});
  if (std::ranges::any_of(batch, [](const auto& request) { return request->remainder.ends_all; })) {
    next.quarantine.time += kQuarantineDuration;
  }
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
  if (!remainder.empty() && !next.quarantine.is_exhausted) {
    count_probe("quarantine.exhausted");
    log_error(
        "no spare space is left for {} ranges, so a replay or a write waits for up to {} minutes; "
        "see `rollfs node end-quarantine --help`",
        remainder.size(), kQuarantineDuration / 1min);
  }
  next.quarantine.is_exhausted = !remainder.empty();
  return remainder;
}

// A copy that may have been repeated has made its destination useless.
Task<Result<>> QuarantineManager::copy_range(Redirection move,
                                             std::vector<DiskRange>& failed_ranges) {
  const Result<Buffer> content = co_await read_moved_content(disk_, superblock_, move);
  const TimePoint issue_time = loop_.get_time();
  if (!content || !co_await disk_.write(move.destination, {*content}, Durability::kDurable) ||
      disk_.may_have_repeated_write(issue_time) ||
      !co_await verify_stored_data(disk_, move.destination, *content)) {
    count_probe("quarantine.copy_failed");
    failed_ranges.push_back({move.offset, move.size});
  }
  co_return {};
}

void QuarantineManager::record_attempt(PendingRequest& request,
                                       const std::vector<DiskRange>& failed_ranges) {
  std::vector<DiskRange> remainder;
  for (const DiskRange& range : request.remainder.redirected_ranges) {
    std::ranges::copy(find_overlaps(failed_ranges, range), std::back_inserter(remainder));
  }
  request.remainder.withheld_ranges.clear();
  request.remainder.redirected_ranges = merge_ranges(std::move(remainder));
  ++request.attempt_count;
  // Each failed copy costs spare space, so the delay grows.
  request.retry_time =
      loop_.get_time() + ((request.attempt_count - kImmediateAttemptCount) * 250ms);
  request.is_complete = request.remainder.ends_all ? request.attempt_count == kEndingRoundCount
                                                   : request.remainder.redirected_ranges.empty() ||
                                                         request.expiry <= get_quarantine_time();
}

}  // namespace rollfs
