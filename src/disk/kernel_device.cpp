#include "disk/kernel_device.h"

#include <algorithm>

#include "base/log.h"
#include "base/saved_state.h"
#include "disk/command_retry.h"
#include "disk/device_file.h"
#include "disk/direct_io.h"
#include "disk/fencing_support.h"
#include "disk/registration_gate.h"
#include "disk/write_cache.h"
#include "runtime/blocking_worker.h"

namespace rollfs {
namespace {

constexpr Duration kConfirmationRetryDelay = 500ms;
constexpr Duration kLockRetryDelay = 50ms;

struct DeviceParts {
  SharedDescriptor read_descriptor;
  dev_t device_number = 0;
  uint32_t sector_size = 0;
  uint64_t identity = 0;
  std::shared_ptr<ReservationPort> port;
  std::unique_ptr<BlockingWorker> worker;
  std::unique_ptr<BlockingWorker> discard_worker;  // No reservation query waits for a discard.
  std::unique_ptr<DirectIo> io;
};

class KernelDevice final : public BlockDevice {
 public:
  KernelDevice(EventLoop& loop, DeviceParts parts, Duration lock_timeout)
      : loop_(loop), parts_(std::move(parts)), lock_timeout_(lock_timeout) {}

  // Follows a resize as soon as the kernel has seen it.
  [[nodiscard]] uint64_t get_size() const override {
    return get_device_size(parts_.read_descriptor->get()).value_or(0);
  }
  [[nodiscard]] uint32_t get_sector_size() const override { return parts_.sector_size; }
  [[nodiscard]] uint64_t get_identity() const override { return parts_.identity; }

  Task<Result<Buffer>> read(uint64_t offset, size_t size) override {
    CO_TRY(check_range(offset, size, kMaxTransferSize));
    Result<Buffer> result =
        co_await retry_command(loop_, [&] { return run_attempt(read_once(offset, size), offset); });
    if (!result) {
      co_return describe_failure(result.error(), "read", offset, size);
    }
    co_return result;
  }

  Task<Result<>> write(uint64_t offset, BufferList data, Durability /*durability*/) override {
    const size_t size = get_total_size(data);
    CO_TRY(check_range(offset, size, kMaxTransferSize));
    co_return co_await modify_device("write", offset, size, [&] {
      return gate_.run_write([&] { return parts_.io->write(claim_, offset, data); });
    });
  }

  bool may_have_repeated_write(TimePoint issue_time) override {
    return repetitions_.may_have_repeated(issue_time, loop_.get_time());
  }

  Task<Result<>> flush() override {
    CO_TRY(co_await modify_device(
        "flush", 0, 0, [&] { return gate_.run_write([&] { return parts_.io->flush(claim_); }); }));
    co_return co_await check_write_access();
  }

  Task<Result<>> discard(uint64_t offset, uint64_t size) override {
    CO_TRY(check_range(offset, size, UINT64_MAX));
    const auto start_discard = [&] {
      return parts_.discard_worker->run_function<Result<>>([claim = claim_, offset, size] {
        return discard_device_range(claim->get(), offset, size);
      });
    };
    CO_TRY(co_await modify_device("discard", offset, size,
                                  [&] { return gate_.run_slow_write(start_discard); }));
    co_return co_await check_write_access();
  }

  Task<Result<>> register_key(ReservationKey key) override {
    CO_TRY(co_await lock_host());
    co_await drain_cancelled_commands();
    key_ = key;  // A registration that fails or is cancelled may still have taken effect.
    const auto command = [key, number = parts_.device_number](ReservationPort& port) -> Result<> {
      TRY(check_write_cache(get_sysfs_directory(number), port));
      return register_if_able_to_fence(port, key);
    };
    CO_TRY(co_await retry_command(loop_, [&] { return call_port<void>(command); }));
    gate_.set_fenced(false);
    co_return {};
  }

  Task<Result<>> unregister_key() override {
    return change_reservation(&ReservationPort::unregister_key);
  }

  Task<Result<>> reserve() override { return change_reservation(&ReservationPort::reserve); }

  Task<Result<>> preempt_and_abort(ReservationKey victim) override {
    const bool is_scsi = CO_TRY(co_await read_state(&ReservationPort::is_scsi_device));
    const KeyCommand command = choose_preemption(is_scsi, victim);
    if (!is_scsi) {
      co_return co_await change_reservation(command);
    }
    const auto operation = [this, command] { return call_after_drain(command); };
    co_return co_await retry_command(loop_, [&] { return gate_.run_exclusively(operation); });
  }

  void tolerate_late_writes() override { tolerates_late_writes_ = true; }

  Task<Result<std::vector<ReservationKey>>> read_keys() override {
    std::vector<ReservationKey> keys = CO_TRY(co_await read_state(&ReservationPort::read_keys));
    std::ranges::sort(keys);
    keys.erase(std::ranges::unique(keys).begin(), keys.end());
    co_return keys;
  }

  // The host lock shows that no process of this host still uses such a key.
  Task<Result<std::vector<ReservationKey>>> select_host_keys(
      std::vector<ReservationKey> keys) override {
    if (keys.empty()) {
      co_return keys;
    }
    CO_TRY(co_await lock_host());
    const auto command = [keys](ReservationPort& port) { return port.select_host_keys(keys); };
    co_return co_await retry_command(
        loop_, [&] { return call_port<std::vector<ReservationKey>>(command); });
  }

  Task<Result<std::optional<ReservationKey>>> read_reservation() override {
    return read_state(&ReservationPort::read_reservation);
  }

  Task<> drain_cancelled_commands() override {
    co_await gate_.wait_until_open();
    co_await parts_.io->drain_cancelled_commands();
    co_await parts_.worker->wait_until_idle();
    co_await parts_.discard_worker->wait_until_idle();
  }

  void save_initiator(StateWriter& writer) const override {
    CHECK(claim_ != nullptr);
    writer.write(key_, gate_.is_fenced());
    writer.write_descriptor(claim_->get());
  }

  void restore_initiator(StateReader& reader) override {
    reader.read_into(key_);
    gate_.set_fenced(reader.read<bool>());
    claim_ = std::make_shared<FileDescriptor>(reader.read_descriptor());
    reader.require(get_device_number(claim_->get()) == parts_.device_number,
                   "the path of the disk now names another device");
  }

 private:
  using KeyCommand = std::function<Result<>(ReservationPort&, ReservationKey)>;

  // LIO deadlocks if a preemption waits for a write until its issuer is deposed.
  [[nodiscard]] KeyCommand choose_preemption(bool is_scsi, ReservationKey victim) const {
    return [is_scsi, victim, must_wait = !tolerates_late_writes_, number = parts_.device_number](
               ReservationPort& port, ReservationKey key) {
      if (is_scsi && must_wait) {
        return preempt_and_abort_all(port, key, victim);
      }
      return is_lio_device(get_sysfs_directory(number)) ? port.preempt(key, victim)
                                                        : port.preempt_and_abort(key, victim);
    };
  }

  Result<> check_range(uint64_t offset, uint64_t size, uint64_t max_size) {
    const auto is_within_device = [&] { return size <= size_ && offset <= size_ - size; };
    if (!is_within_device()) {
      size_ = get_size();
    }
    if (size == 0 || size > max_size || (offset | size) % parts_.sector_size != 0 ||
        !is_within_device()) {
      return make_error(EINVAL,
                        "invalid range of {} bytes at offset {} on a disk of {} bytes with "
                        "sectors of {} bytes",
                        size, offset, size_, parts_.sector_size);
    }
    return {};
  }

  // The callers give ENOSPC (an exhausted thin pool) and ENODATA (a medium error) other meanings.
  static Failure describe_failure(const Error& error, std::string_view operation, uint64_t offset,
                                  uint64_t size) {
    const bool is_conflict = error.code == kErrorFenced;
    const int code = error.code == ENODATA ? kErrorMedium : EIO;
    return make_error(is_conflict ? kErrorFenced : code, "{} of {} bytes at offset {}: {}",
                      operation, size, offset,
                      is_conflict ? "reservation conflict" : error.to_string());
  }

  Task<Result<Buffer>> read_once(uint64_t offset, size_t size) {
    return gate_.run_read(parts_.io->read(parts_.read_descriptor, offset, size));
  }

  Task<Result<>> write_once(Task<Result<>> gated_write) {
    Result<> result = co_await gated_write;
    if (!result) {
      repetitions_.record_failure(loop_.get_time());
    }
    co_return result;
  }

  template <typename T>
  Task<Result<T>> run_attempt(Task<Result<T>> command, uint64_t offset) {
    Result<T> result = co_await command;
    if (result) {
      co_return result;
    }
    co_return Failure(co_await detect_outage(
        *this, result.error(), offset,
        [this](uint64_t probe_offset) { return read_once(probe_offset, parts_.sector_size); }));
  }

  Task<Result<>> lock_host() {
    const Mutex::Guard guard = co_await claim_mutex_.lock();
    const TimePoint deadline = loop_.get_time() + lock_timeout_;
    while (!claim_) {
      Result<FileDescriptor> claim = co_await parts_.worker->run_function<Result<FileDescriptor>>(
          [descriptor = parts_.read_descriptor] { return claim_device(descriptor->get()); });
      if (claim) {
        claim_ = std::make_shared<FileDescriptor>(std::move(*claim));
      } else if (claim.error().code != EBUSY) {
        co_return Failure(claim.error());
      } else if (loop_.get_time() >= deadline) {
        co_return make_error(EBUSY,
                             "the device is in use on this host: it is mounted, it is one path of "
                             "a multipath map, or a process that has ended has commands in flight");
      } else {
        co_await sleep_for(loop_, kLockRetryDelay);
      }
    }
    co_return {};
  }

  Task<Result<>> modify_device(std::string_view operation, uint64_t offset, uint64_t size,
                               RegistrationGate::Operation start_gated_write) {
    if (!claim_) {
      CO_TRY(co_await lock_host());
    }
    const Result<> result = co_await retry_command(
        loop_, [&] { return run_attempt(write_once(start_gated_write()), offset); },
        CommandRetry::kWriteDuration);
    co_return result ? result : describe_failure(result.error(), operation, offset, size);
  }

  Task<Result<>> call_after_drain(KeyCommand command) {
    co_await parts_.io->drain_cancelled_commands();
    co_await parts_.discard_worker->wait_until_idle();
    co_return co_await call_with_key(std::move(command));
  }

  // Only a confirmation that has reached no path can be repeated.
  Task<Result<>> confirm_registration() {
    while (true) {
      Result<> result = co_await call_after_drain(&ReservationPort::confirm_registration);
      if (result || result.error().code != kErrorUnreachable) {
        co_return result;
      }
      co_await sleep_for(loop_, kConfirmationRetryDelay);
    }
  }

  // The kernel omits a flush or a discard that the device has no use for, and LIO accepts a flush
  // from an unregistered initiator.
  Task<Result<>> check_write_access() {
    const std::vector<ReservationKey> keys = CO_TRY(co_await read_keys());
    if (std::ranges::binary_search(keys, key_)) {
      co_return {};
    }
    const std::optional<ReservationKey> holder = CO_TRY(co_await read_reservation());
    if (holder) {
      co_return make_error(kErrorFenced, "reservation key {:#x} is not registered", key_);
    }
    co_return {};
  }

  // The thread holds the host lock, so that no command outlives it.
  template <typename T>
  Task<Result<T>> call_port(std::function<Result<T>(ReservationPort&)> command) {
    return parts_.worker->run_function<Result<T>>(
        [port = parts_.port, claim = claim_, command = std::move(command)] {
          return command(*port);
        });
  }

  Task<Result<>> call_with_key(KeyCommand command) {
    if (key_ == 0) {
      co_return make_error(kErrorFenced, "this initiator has not registered a key");
    }
    co_return co_await call_port<void>(
        [command, key = key_](ReservationPort& port) { return command(port, key); });
  }

  Task<Result<>> change_reservation(KeyCommand command) {
    const auto start_command = [&] { return call_with_key(command); };
    co_return co_await retry_command(loop_, [&] { return gate_.run_command(start_command); });
  }

  // A device without reservations has none, so that fsck can read a copy of a volume anywhere.
  template <typename T>
  Task<Result<T>> read_state(Result<T> (ReservationPort::*method)()) {
    Result<T> result = co_await retry_command(loop_, [&] { return call_port<T>(method); });
    if (!result && result.error().code == EOPNOTSUPP && key_ == 0) {
      co_return T{};
    }
    co_return result;
  }

  EventLoop& loop_;
  DeviceParts parts_;
  Duration lock_timeout_;
  uint64_t size_ = 0;
  bool tolerates_late_writes_ = false;
  Mutex claim_mutex_;
  SharedDescriptor claim_;  // The host lock, and the descriptor of all writes.
  ReservationKey key_ = 0;  // The argument of the latest register_key().
  RepetitionDetector repetitions_{
      std::bind_front(read_path_errors, get_sysfs_directory(parts_.device_number))};
  RegistrationGate gate_{loop_, [this] { return confirm_registration(); }};
};

}  // namespace

Task<Result<std::unique_ptr<BlockDevice>>> open_kernel_device(Reactor& reactor, std::string path,
                                                              KernelDeviceOptions options) {
  DeviceParts parts;
  parts.worker = CO_TRY(BlockingWorker::create(reactor));
  parts.discard_worker = CO_TRY(BlockingWorker::create(reactor));
  FileDescriptor descriptor = CO_TRY(co_await parts.worker->run_function<Result<FileDescriptor>>(
      [path] { return open_device_for_reading(path); }));
  parts.device_number = CO_TRY(get_device_number(descriptor.get()));
  parts.sector_size = CO_TRY(get_logical_sector_size(descriptor.get()));
  parts.read_descriptor = std::make_shared<FileDescriptor>(std::move(descriptor));
  parts.identity = read_device_identity(get_sysfs_directory(parts.device_number));
  parts.port = options.create_port(parts.device_number);
  parts.io = CO_TRY(DirectIo::create(reactor, parts.sector_size));
  co_return std::make_unique<KernelDevice>(reactor.get_environment().loop, std::move(parts),
                                           options.lock_timeout);
}

}  // namespace rollfs
