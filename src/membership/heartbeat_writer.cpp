#include "membership/heartbeat_writer.h"

#include "base/log.h"
#include "base/probe.h"
#include "base/saved_state.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr size_t kMaxPendingCount = 4;

}  // namespace

Task<> HeartbeatWriter::run() {
  TaskScope writes(context_.loop);
  while (!is_fenced_) {
    const TimePoint issue_time = context_.loop.get_time();
    const TimePoint overtaking_time = issue_time + timeouts_.lease;
    const bool may_be_replaced = has_repeated_heartbeat_;
    writes.spawn_inline(write_heartbeat());
    while (!has_latest_succeeded_ && context_.loop.get_time() < overtaking_time) {
      co_await completed_.wait_until(overtaking_time);
    }
    if (has_latest_succeeded_ == true && (pending_count_ > 0 || may_be_replaced)) {
      const TimePoint end_time = context_.loop.get_time() + kMaxObservationGap * 9 / 8;
      if (pending_count_ == 0) {
        writes.spawn_inline(
            renew_while_stored(issued_sequence_, kHideableLease, end_time + kHideableLease));
      }
      co_await sleep_until(end_time);
      // It has completed, so no repetition of an earlier one has replaced it if it is still stored.
      const Duration timeout = pending_count_ > 0 ? kMaxObservationGap : timeouts_.lease;
      if (co_await read_stored_sequence(timeout) == issued_sequence_) {
        count_probe("membership.overtaking_renewal");
        has_repeated_heartbeat_ = repeated_sequence_ == issued_sequence_;
        writes.spawn_inline(renew_while_stored(
            issued_sequence_, get_read_back_lease(timeouts_.lease), issue_time + timeouts_.lease));
      }
    }
    while (pending_count_ == kMaxPendingCount) {
      co_await completed_.wait();
    }
    const int64_t divisor = has_latest_succeeded_.value_or(true) ? 1 : 4;
    co_await trigger_.wait_until(issue_time + timeouts_.heartbeat_interval / divisor);
  }
}

Task<> HeartbeatWriter::write_heartbeat() {
  const TimePoint issue_time = context_.loop.get_time();
  const bool is_overtaking = pending_count_++ > 0;
  const bool may_be_replaced = is_overtaking || has_repeated_heartbeat_;
  if (is_overtaking) {
    count_probe("membership.heartbeat_overtaken");
  }
  Heartbeat heartbeat = callbacks_.describe_member();
  heartbeat.sequence = ++issued_sequence_;
  heartbeat.issue_time = issue_time;
  id_ = heartbeat.id;
  const Buffer sector = Buffer::copy_from(encode_heartbeat(heartbeat, context_.superblock));
  has_latest_succeeded_.reset();
  // Durable, because an observer must never see a renewal revert to an earlier heartbeat.
  const Result<> written = co_await context_.writable_disk.write(
      context_.superblock.get_heartbeat_offset(id_.slot), {sector}, Durability::kDurable);
  --pending_count_;
  if (written && context_.disk.may_have_repeated_write(issue_time)) {
    has_repeated_heartbeat_ = true;
    repeated_sequence_ = std::max(repeated_sequence_, heartbeat.sequence);
  }
  if (heartbeat.sequence == issued_sequence_) {
    has_latest_succeeded_ = written.has_value();
  }
  if (!is_overtaking) {
    flushed_sequence_ = heartbeat.sequence;
  }
  if (written) {
    ++success_count_;
    lease_expiry_ =
        may_be_replaced ? lease_expiry_ : std::max(lease_expiry_, issue_time + timeouts_.lease);
  } else if (written.error().code == kErrorFenced) {
    is_fenced_ = true;
  } else {
    count_probe("membership.heartbeat_failed");
    log_warning("cannot write the heartbeat: {}", written.error().to_string());
  }
  completed_.notify_all();
  callbacks_.on_completion(written);
}

Task<uint64_t> HeartbeatWriter::read_stored_sequence(Duration timeout) {
  const Superblock& superblock = context_.superblock;
  const Result<Buffer> sector = co_await run_with_timeout(
      context_.loop, timeout,
      context_.disk.read(superblock.get_heartbeat_offset(id_.slot), superblock.sector_size));
  const Result<Heartbeat> heartbeat =
      sector ? decode_heartbeat(sector->get_span(), superblock, id_.slot) : make_error(EIO);
  co_return heartbeat && heartbeat->id == id_ ? heartbeat->sequence : 0;
}

Task<> HeartbeatWriter::renew_while_stored(uint64_t sequence, Duration lease,
                                           TimePoint max_expiry) {
  while (lease_expiry_ < max_expiry && context_.loop.get_time() < max_expiry) {
    const TimePoint read_time = context_.loop.get_time();
    if (co_await read_stored_sequence(kMaxObservationGap) >= sequence) {
      const TimePoint expiry = read_time + lease;
      lease_expiry_ = std::max(lease_expiry_, std::min(expiry, max_expiry));
      callbacks_.on_completion({});
    }
    co_await sleep_until(read_time + lease / 6);
  }
}

Task<> HeartbeatWriter::flush_heartbeat() {
  const uint64_t sequence = issued_sequence_ + 1;
  request_heartbeat();
  while (flushed_sequence_ < sequence && !is_fenced_) {
    co_await completed_.wait();
  }
}

// The lease stays valid because all processes of a host share the clock.
void HeartbeatWriter::save_state(StateWriter& writer) const {
  writer.write(issued_sequence_, lease_expiry_);
}

void HeartbeatWriter::restore_state(StateReader& reader) {
  reader.read_into(issued_sequence_, lease_expiry_);
}

}  // namespace rollfs
