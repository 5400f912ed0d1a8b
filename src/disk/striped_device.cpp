#include "disk/striped_device.h"

#include "base/copy_bytes.h"
#include "base/hash.h"
#include "base/probe.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// A transfer has at most two parts.
static_assert(BlockDevice::kMaxTransferSize <= kPortChunkSize);

uint64_t get_first_part_size(uint64_t offset, uint64_t size) {
  return std::min(size, kPortChunkSize - (offset % kPortChunkSize));
}

// Removes the bytes from `position` on, and returns them.
BufferList split_off(BufferList& buffers, size_t position) {
  BufferList tail;
  for (const Buffer& buffer : std::exchange(buffers, {})) {
    const size_t head_size = std::min(position, buffer.size());
    position -= head_size;
    if (head_size > 0) {
      buffers.push_back(buffer.slice(0, head_size));
    }
    if (head_size < buffer.size()) {
      tail.push_back(buffer.slice(head_size, buffer.size() - head_size));
    }
  }
  return tail;
}

Task<Result<>> read_into(PortDevice& port, uint64_t offset, MutableByteSpan output) {
  const Buffer data = CO_TRY(co_await port.read(offset, output.size()));
  copy_bytes(data.get_span(), output.begin());
  co_return {};
}

// Each port has an image of the full size, and uses the same offsets as the disk.
class StripedDevice final : public BlockDevice {
 public:
  StripedDevice(EventLoop& loop, std::vector<std::unique_ptr<PortDevice>> ports)
      : loop_(loop), ports_(std::move(ports)) {}

  // The other ports grow first.
  [[nodiscard]] uint64_t get_size() const override { return get_authority().get_size(); }
  [[nodiscard]] uint32_t get_sector_size() const override {
    return get_authority().get_sector_size();
  }
  [[nodiscard]] uint64_t get_identity() const override {
    uint64_t identity = 0;
    for (const auto& port : ports_) {
      identity = mix_bits(identity ^ port->get_identity());
    }
    return identity;
  }

  Task<Result<Buffer>> read(uint64_t offset, size_t size) override {
    const uint64_t first_size = get_first_part_size(offset, size);
    if (first_size == size || size > kMaxTransferSize) {
      co_return co_await find_port(offset).read(offset, size);
    }
    Buffer data = Buffer::allocate(size);
    std::vector<Task<Result<>>> reads;
    reads.push_back(
        read_into(find_port(offset), offset, data.get_mutable_span().first(first_size)));
    reads.push_back(read_into(find_port(offset + first_size), offset + first_size,
                              data.get_mutable_span().subspan(first_size)));
    CO_TRY(co_await run_all(loop_, std::move(reads)));
    co_return data;
  }

  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override {
    const uint64_t size = get_total_size(data);
    // The ports fail together, so that heartbeats do not keep a node that has lost one of them.
    while (size == get_sector_size() && has_failed_port()) {
      co_await sleep_for(loop_, kFailedLanePollInterval);
    }
    const uint64_t first_size = get_first_part_size(offset, size);
    if (first_size == size || size > kMaxTransferSize) {
      co_return co_await find_port(offset).write(offset, std::move(data), durability);
    }
    BufferList tail = split_off(data, first_size);
    std::vector<Task<Result<>>> writes;
    writes.push_back(find_port(offset).write(offset, std::move(data), durability));
    writes.push_back(
        find_port(offset + first_size).write(offset + first_size, std::move(tail), durability));
    co_return co_await run_all(loop_, std::move(writes));
  }

  bool may_have_repeated_write(TimePoint issue_time) override {
    return std::ranges::any_of(
        ports_, [&](const auto& port) { return port->may_have_repeated_write(issue_time); });
  }

  Task<Result<>> flush() override {
    co_return co_await run_on_ports(ports_, [](PortDevice& port) { return port.flush(); });
  }

  Task<Result<>> discard(uint64_t offset, uint64_t size) override {
    co_return co_await run_on_ports(ports_,
                                    [=](PortDevice& port) { return port.discard(offset, size); });
  }

  Task<Result<>> register_key(ReservationKey key) override {
    co_await drain_cancelled_commands();
    CO_TRY(co_await run_and_replicate(get_authority().register_key(key)));
    for (const auto& port : ports_) {
      port->forget_lost_writes();
    }
    co_return {};
  }

  Task<Result<>> unregister_key() override {
    return run_and_replicate(get_authority().unregister_key());
  }

  Task<Result<>> reserve() override { return run_and_replicate(get_authority().reserve()); }

  Task<Result<>> preempt_and_abort(ReservationKey victim) override {
    return run_and_replicate(get_authority().preempt_and_abort(victim));
  }

  Task<Result<std::vector<ReservationKey>>> read_keys() override {
    return run_and_replicate(get_authority().read_keys());
  }

  Task<Result<std::optional<ReservationKey>>> read_reservation() override {
    return run_and_replicate(get_authority().read_reservation());
  }

  Task<> drain_cancelled_commands() override {
    for (const auto& port : ports_) {
      co_await port->drain_cancelled_commands();
    }
  }

  void save_initiator(StateWriter& writer) const override {
    for (const auto& port : ports_) {
      port->save_initiator(writer);
    }
  }

  void restore_initiator(StateReader& reader) override {
    for (const auto& port : ports_) {
      port->restore_initiator(reader);
    }
  }

 private:
  using Ports = std::span<const std::unique_ptr<PortDevice>>;

  [[nodiscard]] PortDevice& get_authority() const { return *ports_.front(); }
  [[nodiscard]] PortDevice& find_port(uint64_t offset) const {
    return *ports_[find_port_index(offset, ports_.size())];
  }

  [[nodiscard]] bool has_failed_port() const {
    const TimePoint time = loop_.get_time() - kMaxLaneLag;
    return std::ranges::any_of(ports_,
                               [time](const auto& port) { return port->is_stalled_since(time); });
  }

  Task<Result<>> run_on_ports(Ports ports, const std::invocable<PortDevice&> auto& start_command) {
    std::vector<Task<Result<>>> commands;
    commands.reserve(ports.size());
    for (const auto& port : ports) {
      commands.push_back(start_command(*port));
    }
    return run_all(loop_, std::move(commands));
  }

  template <typename T>
  Task<Result<T>> run_and_replicate(Task<Result<T>> command) {
    Result<T> result = co_await command;
    CO_TRY(co_await replicate_reservations());
    co_return result;
  }

  Task<Result<>> replicate_reservations() {
    const std::optional<ReservationCopy> copy =
        CO_TRY(co_await get_authority().export_reservations(replicated_generation_));
    if (copy) {
      count_probe("disk.reservations_replicated");
      CO_TRY(co_await run_on_ports(Ports(ports_).subspan(1), [&](PortDevice& port) {
        return port.import_reservations(*copy);
      }));
      replicated_generation_ = std::max(replicated_generation_, copy->generation);
    }
    co_return {};
  }

  EventLoop& loop_;
  std::vector<std::unique_ptr<PortDevice>> ports_;
  uint64_t replicated_generation_ = 0;  // Every port has at least this one.
};

}  // namespace

Result<std::unique_ptr<BlockDevice>> create_striped_device(
    EventLoop& loop, std::vector<std::unique_ptr<PortDevice>> ports) {
  const PortDevice& first = *ports.front();
  for (size_t index = 1; index < ports.size(); ++index) {
    const PortDevice& port = *ports[index];
    if (port.get_sector_size() != first.get_sector_size() || port.get_size() < first.get_size()) {
      return make_error(EINVAL, "port {} has size {} and sector size {}, but port 0 has {} and {}",
                        index, port.get_size(), port.get_sector_size(), first.get_size(),
                        first.get_sector_size());
    }
  }
  return std::make_unique<StripedDevice>(loop, std::move(ports));
}

}  // namespace rollfs
