#include "disk/port_device.h"

#include "base/probe.h"
#include "base/scope_exit.h"
#include "base/stream_detector.h"
#include "disk/command_channel.h"
#include "disk/command_retry.h"

namespace rollfs {
namespace {

constexpr uint64_t kMaxSmallTransferSize = 4 * kKiB;
// The bytes that one thread transfers before the next one is worth its wakeup.
constexpr uint64_t kLaneStride = kMiB;

// Detects that a power loss came between a volatile write and the flush that should cover it.
class UnflushedWrites {
 public:
  void record_write(uint64_t power_cycle_id) {
    observe_power_cycle(power_cycle_id);
    ++write_count_;
  }

  // `covered_write_count` is the value of get_write_count() when the flush was issued.
  Result<> record_flush(uint64_t power_cycle_id, uint64_t covered_write_count) {
    observe_power_cycle(power_cycle_id);
    flushed_write_count_ = std::max(flushed_write_count_, covered_write_count);
    if (has_lost_writes_) {
      count_probe("disk.flush_after_power_loss");
      return make_error(EIO, "the disk lost power while volatile writes were unflushed");
    }
    return {};
  }

  void forget_lost_writes() {
    has_lost_writes_ = false;
    flushed_write_count_ = write_count_;
  }

  [[nodiscard]] uint64_t get_write_count() const { return write_count_; }

  static constexpr auto get_state_fields() {
    return std::tuple(&UnflushedWrites::power_cycle_id_, &UnflushedWrites::write_count_,
                      &UnflushedWrites::flushed_write_count_, &UnflushedWrites::has_lost_writes_);
  }

 private:
  void observe_power_cycle(uint64_t power_cycle_id) {
    if (power_cycle_id != power_cycle_id_ && flushed_write_count_ < write_count_) {
      has_lost_writes_ = true;
    }
    power_cycle_id_ = power_cycle_id;
  }

  uint64_t power_cycle_id_ = 0;
  uint64_t write_count_ = 0;
  uint64_t flushed_write_count_ = 0;
  bool has_lost_writes_ = false;
};

class TcpPortDevice final : public PortDevice {
 public:
  TcpPortDevice(Environment environment, const DiskEndpoint& endpoint,
                const DiskClientIdentity& identity, DiskConnection first, bool waits_for_repair)
      : loop_(environment.loop),
        waits_for_repair_(waits_for_repair),
        description_(first.description),
        small_channel_(environment, endpoint, identity, description_, std::move(first.connection)),
        bulk_channel_(environment, endpoint, {identity.initiator, DiskLane::kBulk, identity.label},
                      description_, nullptr) {}

  [[nodiscard]] uint64_t get_size() const override { return small_channel_.get_description().size; }
  [[nodiscard]] uint32_t get_sector_size() const override { return description_.sector_size; }
  [[nodiscard]] uint64_t get_identity() const override { return description_.image_id; }

  Task<Result<Buffer>> read(uint64_t offset, size_t size) override {
    Reply reply = co_await execute_command(
        {.opcode = DiskOpcode::kRead, .argument = offset, .size = size}, {});
    if (reply.result && reply.result->size() != size) {
      co_return make_error(EPROTO, "read of {} bytes at offset {} returned {} bytes", size, offset,
                           reply.result->size());
    }
    co_return std::move(reply.result);
  }

  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override {
    const bool is_durable = durability == Durability::kDurable;
    const DiskRequestHeader header{
        .opcode = is_durable ? DiskOpcode::kWriteDurable : DiskOpcode::kWrite,
        .argument = offset,
        .size = get_total_size(data)};
    const Reply reply = co_await execute_command(header, std::move(data));
    CO_TRY(reply.result);
    if (!is_durable) {
      unflushed_writes_.record_write(reply.power_cycle_id);
    }
    co_return {};
  }

  bool may_have_repeated_write(TimePoint issue_time) override {
    const auto has_reissued = [issue_time](const CommandChannel* channel) {
      return channel != nullptr && channel->get_write_reissue_time() >= issue_time;
    };
    return has_reissued(&small_channel_) || has_reissued(&bulk_channel_) ||
           std::ranges::any_of(stream_channels_,
                               [&](const auto& channel) { return has_reissued(channel.get()); });
  }

  Task<Result<>> flush() override {
    const uint64_t covered_write_count = unflushed_writes_.get_write_count();
    const Reply reply = co_await execute_command({.opcode = DiskOpcode::kFlush}, {});
    CO_TRY(reply.result);
    co_return unflushed_writes_.record_flush(reply.power_cycle_id, covered_write_count);
  }

  Task<Result<>> discard(uint64_t offset, uint64_t size) override {
    const Reply reply = co_await execute_command(
        {.opcode = DiskOpcode::kDiscard, .argument = offset, .size = size}, {});
    CO_TRY(reply.result);
    co_return {};
  }

  Task<Result<>> register_key(ReservationKey key) override {
    // Otherwise a write of the previous incarnation could execute under the new key.
    co_await drain_cancelled_transfers();
    CO_TRY(co_await change_reservation(DiskOpcode::kRegister, key));
    forget_lost_writes();
    co_return {};
  }

  Task<Result<>> unregister_key() override {
    return change_reservation(DiskOpcode::kUnregister, 0);
  }

  Task<Result<>> reserve() override { return change_reservation(DiskOpcode::kReserve, 0); }

  Task<Result<>> preempt_and_abort(ReservationKey victim) override {
    return change_reservation(DiskOpcode::kPreemptAndAbort, victim);
  }

  Task<Result<std::vector<ReservationKey>>> read_keys() override {
    return read_key_list(DiskOpcode::kReadKeys);
  }

  Task<Result<std::optional<ReservationKey>>> read_reservation() override {
    const std::vector<ReservationKey> keys =
        CO_TRY(co_await read_key_list(DiskOpcode::kReadReservation));
    co_return keys.empty() ? std::nullopt : std::optional(keys.front());
  }

  Task<> drain_cancelled_commands() override {
    co_await small_channel_.drain_cancelled_commands();
    co_await drain_cancelled_transfers();
  }

  void save_initiator(StateWriter& writer) const override {
    small_channel_.save_state(writer);
    bulk_channel_.save_state(writer);
    writer.write(unflushed_writes_);
  }

  void restore_initiator(StateReader& reader) override {
    small_channel_.restore_state(reader);
    bulk_channel_.restore_state(reader);
    stream_channels_ = {};
    reader.read_into(unflushed_writes_);
  }

  [[nodiscard]] bool is_stalled_since(TimePoint time) const override {
    return small_channel_.is_stalled_since(time) || is_transfer_stalled_since(time);
  }

  Task<Result<std::optional<ReservationCopy>>> export_reservations(
      uint64_t known_generation) override {
    const Reply reply = co_await execute_command(
        {.opcode = DiskOpcode::kExportReservations, .argument = known_generation}, {});
    const Buffer payload = CO_TRY(reply.result);
    co_return decode_reservation_copy(payload);
  }

  Task<Result<>> import_reservations(ReservationCopy copy) override {
    const Reply reply = co_await execute_command(
        {.opcode = DiskOpcode::kImportReservations, .size = copy.table.size()}, {copy.table});
    CO_TRY(reply.result);
    co_return {};
  }

  void forget_lost_writes() override { unflushed_writes_.forget_lost_writes(); }

 private:
  using Reply = CommandChannel::Reply;

  Task<> drain_cancelled_transfers() {
    co_await bulk_channel_.drain_cancelled_commands();
    for (const std::unique_ptr<CommandChannel>& channel : stream_channels_) {
      if (channel) {
        co_await channel->drain_cancelled_commands();
      }
    }
  }

  CommandChannel& select_channel(uint64_t transfer_size) {
    if (transfer_size <= kMaxSmallTransferSize) {
      return small_channel_;
    }
    // A deferred stream has nothing pending between its commits, but its writer waits for this
    // thread.
    serial_size_ = pending_size_ > kLaneStride ? 0 : serial_size_ + transfer_size;
    if (!stream_detector_.record_transfer(transfer_size, loop_.get_time()) ||
        serial_size_ > kLaneStride) {
      return bulk_channel_;
    }
    const size_t index =
        std::exchange(stream_size_, stream_size_ + transfer_size) / kLaneStride % kStreamLaneCount;
    std::unique_ptr<CommandChannel>& channel = stream_channels_.at(index);
    if (!channel) {
      channel = bulk_channel_.create_stream_channel(index);
    }
    return channel->is_unsupported() ? bulk_channel_ : *channel;
  }

  // A lane has failed if the disk answers a small command that was issued much later.
  [[nodiscard]] bool has_failed_lane() const {
    return is_transfer_stalled_since(answered_issue_time_ - kMaxLaneLag);
  }

  [[nodiscard]] bool is_transfer_stalled_since(TimePoint time) const {
    return bulk_channel_.is_stalled_since(time) ||
           std::ranges::any_of(stream_channels_, [&](const auto& channel) {
             return channel && channel->is_stalled_since(time);
           });
  }

  // Retries EIO.
  Task<Reply> execute_command(DiskRequestHeader header, BufferList payload) {
    const uint64_t transfer_size = get_transfer_size(header);
    if (transfer_size > kMaxTransferSize) {
      co_return Reply{make_error(EINVAL, "transfer of {} bytes exceeds the maximum of {} bytes",
                                 transfer_size, kMaxTransferSize)};
    }
    pending_size_ += transfer_size;
    const ScopeExit end_transfer([&] { pending_size_ -= transfer_size; });
    CommandChannel& channel = select_channel(transfer_size);
    CommandRetry retry(header.opcode == DiskOpcode::kRead || !waits_for_repair_
                           ? 0s
                           : CommandRetry::kWriteDuration);
    while (true) {
      // The lanes fail together, so that heartbeats do not keep a node that cannot transfer data.
      while (&channel == &small_channel_ && has_failed_lane()) {
        co_await sleep_for(loop_, kFailedLanePollInterval);
      }
      const TimePoint issue_time = loop_.get_time();
      Reply reply = co_await channel.execute_command(header, payload);
      if (&channel == &small_channel_) {
        answered_issue_time_ = std::max(answered_issue_time_, issue_time);
      }
      if (!reply.result && channel.is_unsupported()) {
        co_return co_await execute_command(header, std::move(payload));
      }
      if (reply.result || reply.result.error().code != EIO) {
        co_return reply;
      }
      Error error = reply.result.error();
      if (waits_for_repair_) {
        error = co_await detect_outage(*this, error, header.argument,
                                       std::bind_front(&TcpPortDevice::probe_sector, this));
      }
      const std::optional<Duration> delay = retry.record_failure(error);
      if (!delay) {
        co_return reply;
      }
      count_probe("disk.retry");
      co_await sleep_for(loop_, *delay);
    }
  }

  Task<Result<Buffer>> probe_sector(uint64_t offset) {
    Reply reply = co_await small_channel_.execute_command(
        {.opcode = DiskOpcode::kRead, .argument = offset, .size = get_sector_size()}, {});
    co_return std::move(reply.result);
  }

  // The server recognizes only the latest change of an initiator as reissued, so at most one is
  // unanswered at any time.
  Task<Result<>> change_reservation(DiskOpcode opcode, ReservationKey key) {
    const Mutex::Guard guard = co_await reservation_mutex_.lock();
    co_await small_channel_.drain_cancelled_commands();
    const Reply reply = co_await execute_command({.opcode = opcode, .argument = key}, {});
    CO_TRY(reply.result);
    co_return {};
  }

  Task<Result<std::vector<ReservationKey>>> read_key_list(DiskOpcode opcode) {
    const Reply reply = co_await execute_command({.opcode = opcode}, {});
    const Buffer payload = CO_TRY(reply.result);
    co_return decode_reservation_keys(payload.get_span());
  }

  EventLoop& loop_;
  bool waits_for_repair_;
  DiskDescription description_;
  CommandChannel small_channel_;
  CommandChannel bulk_channel_;
  std::array<std::unique_ptr<CommandChannel>, kStreamLaneCount> stream_channels_;
  StreamDetector stream_detector_;
  uint64_t stream_size_ = 0;
  uint64_t serial_size_ = 0;   // Transferred since more than kLaneStride bytes were last pending.
  uint64_t pending_size_ = 0;  // Of all transfers.
  TimePoint answered_issue_time_;  // Of the newest small command that has completed.
  Mutex reservation_mutex_;
  UnflushedWrites unflushed_writes_;
};

}  // namespace

std::unique_ptr<PortDevice> PortDevice::create(Environment environment,
                                               const DiskEndpoint& endpoint,
                                               const DiskClientIdentity& identity,
                                               DiskConnection first, bool waits_for_repair) {
  return std::make_unique<TcpPortDevice>(environment, endpoint, identity, std::move(first),
                                         waits_for_repair);
}

}  // namespace rollfs
