// A simulated disk with two initiators, and the data patterns of the disk tests.
#pragma once

#include "base/stream_detector.h"
#include "sim_disk/simulated_disk.h"
#include "support/result_matchers.h"

namespace rollfs {

inline constexpr size_t kTestSectorSize = 512;

inline Bytes make_filled_bytes(size_t size, uint8_t value) { return Bytes(size, std::byte{value}); }

inline Task<Result<>> write_filled(BlockDevice& device, uint64_t offset, size_t size, uint8_t value,
                                   Durability durability = Durability::kDurable) {
  return device.write(offset, {Buffer::copy_from(make_filled_bytes(size, value))}, durability);
}

// Reads so much that the next large transfers take the stream lanes.
inline Task<Result<>> start_stream(BlockDevice& device) {
  for (uint64_t size = 0; size < StreamDetector::kMinStreamSize; size += 3 * kMiB) {
    CO_TRY(co_await device.read(0, 3 * kMiB));
  }
  co_return {};
}

inline Bytes copy_bytes(const Buffer& buffer) {
  return {buffer.get_span().begin(), buffer.get_span().end()};
}

// A command that runs while the test injects faults. Destruction cancels it.
class PendingCommand {
 public:
  PendingCommand(SimulatedProcess& process, Task<Result<>> task)
      : scope_(process.get_environment().loop) {
    scope_.spawn(store_result(std::move(task), result_, completed_));
  }

  [[nodiscard]] bool is_complete() const { return result_.has_value(); }
  [[nodiscard]] const Result<>& get_result() const { return result_.value(); }
  void cancel() { scope_.cancel_all(); }

 private:
  std::optional<Result<>> result_;
  WaitQueue completed_;
  TaskScope scope_;
};

// The initiators run on the hosts "first" and "second", which are also their labels.
class DiskFixture {
 public:
  explicit DiskFixture(uint64_t seed = 1, const SimulatedDiskOptions& options = {})
      : simulator(Simulator::create(seed)), disk(*simulator, options) {}

  template <typename T>
  Result<T> run_on_first(Task<Result<T>> task) {
    return simulator->run_task(first_process, std::move(task));
  }

  template <typename T>
  Result<T> run_on_second(Task<Result<T>> task) {
    return simulator->run_task(second_process, std::move(task));
  }

  Result<> wait_for_result(const PendingCommand& command) const {
    if (!simulator->run_until([&] { return command.is_complete(); }, 120s)) {
      return make_error(ETIMEDOUT);
    }
    return command.get_result();
  }

  // Registers the keys 1 and 2, and makes the second initiator the holder.
  Result<> register_both_keys() {
    TRY(run_on_first(first->register_key(1)));
    TRY(run_on_second(second->register_key(2)));
    return run_on_second(second->reserve());
  }

  void set_responses_to_first_blocked(bool is_blocked) const {
    simulator->set_link_blocked(disk.get_host(), "first", is_blocked);
  }

  void reset_first_connections() const { simulator->reset_connections("first", disk.get_host()); }

  std::unique_ptr<Simulator> simulator;
  SimulatedDisk disk;
  SimulatedProcess& first_process = simulator->add_process("first");
  SimulatedProcess& second_process = simulator->add_process("second");
  std::unique_ptr<BlockDevice> first = disk.open_device(first_process, "first");
  std::unique_ptr<BlockDevice> second = disk.open_device(second_process, "second");
};

}  // namespace rollfs
