#include "sim_disk/simulated_disk.h"

#include <cmath>
#include <deque>

#include "format/view_codec.h"
#include "sim_disk/memory_image.h"
#include "tools/disk_server/acceptor.h"
#include "tools/disk_server/disk_service.h"

namespace rollfs {
namespace {

constexpr uint16_t kPort = 3260;

struct Port {
  Port(Environment environment, const SimulatedDiskOptions& options, uint32_t index)
      : address{options.host, static_cast<uint16_t>(kPort + index)},
        image({options.size, options.sector_size, {index, options.port_count}},
              environment.random.generate_integer()),
        target(DiskTarget::create(image, environment.random).value()),
        service(
            environment, [](const std::function<void()>& function) { function(); }, *target, key),
        scope(environment.loop) {
    scope.spawn(accept_disk_connections(environment, environment.network.listen(address).value(),
                                        key,
                                        std::bind_front(&DiskService::add_connection, &service)));
  }

  Address address;
  DiskAccessKey key = load_disk_access_key({}).value();  // The one that clients load.
  MemoryImage image;
  std::unique_ptr<DiskTarget> target;
  DiskService service;
  TaskScope scope;
};

using Ports = std::deque<Port>;

// Calls `visit` with the port and the range of each part of `range` that is in one chunk.
void visit_chunks(Ports& ports, DiskRange range, const auto& visit) {
  for (const uint64_t end = range.offset + range.size; range.offset < end;
       range.offset += range.size) {
    range.size = std::min(end - range.offset, kPortChunkSize - (range.offset % kPortChunkSize));
    visit(ports[find_port_index(range.offset, ports.size())], range);
  }
}

Bytes read_bytes(Ports& image, uint64_t offset, size_t size) {
  Bytes data(size);
  visit_chunks(image, {offset, size}, [&](Port& port, DiskRange part) {
    CHECK(port.image.read(part.offset, std::span(data).subspan(part.offset - offset, part.size)));
  });
  return data;
}

// Returns those of the newest intact view.
std::vector<Redirection> read_redirections(Ports& image) {
  const Result<Superblock> superblock = decode_superblock(read_bytes(image, 0, kSuperblockSize));
  std::map<uint64_t, std::vector<Redirection>> by_epoch{{0, {}}};
  for (size_t copy_index = 0; superblock && copy_index < 2; ++copy_index) {
    const uint64_t offset = superblock->get_view_offset(copy_index);
    if (const auto header =
            decode_view_record_header(read_bytes(image, offset, 512), *superblock, offset)) {
      if (const Result<View> view = decode_view_record(
              read_bytes(image, offset, header->record_size), *header, *superblock)) {
        by_epoch[view->epoch] = view->quarantine.redirections;
      }
    }
  }
  return by_epoch.rbegin()->second;
}

}  // namespace

struct SimulatedDisk::State {
  State(Simulator& owner, const SimulatedDiskOptions& options)
      : simulator(owner), environment(owner.add_process(options.host).get_environment()) {
    for (uint32_t index = 0; index < options.port_count; ++index) {
      ports.emplace_back(environment, options, index);
    }
  }

  // Calls `method` of the DiskTarget of each port.
  void call_targets(auto method, auto&&... arguments) {
    for (Port& port : ports) {
      CHECK(std::invoke(method, *port.target, arguments...));
    }
  }

  Simulator& simulator;
  Environment environment;
  Ports ports;
};

SimulatedDisk::SimulatedDisk(Simulator& simulator, const SimulatedDiskOptions& options)
    : state_(std::make_unique<State>(simulator, options)) {
  set_latency(options.latency, options.jitter);
  set_limits(options.limits);
}

SimulatedDisk::~SimulatedDisk() = default;

std::string SimulatedDisk::get_url() const {
  std::vector<Address> addresses;
  std::ranges::transform(state_->ports, std::back_inserter(addresses), &Port::address);
  return format_disk_url(addresses);
}

const std::string& SimulatedDisk::get_host() const { return state_->ports.front().address.host; }

std::unique_ptr<BlockDevice> SimulatedDisk::open_device(SimulatedProcess& process,
                                                        std::string label) {
  return state_->simulator
      .run_task(process, open_block_device(process.get_environment(), get_url(),
                                           {.label = std::move(label)}))
      .value();
}

void SimulatedDisk::pause_commands(Duration duration, const std::string& label) {
  state_->call_targets(&DiskTarget::pause_commands, label, state_->environment.loop.get_time(),
                       duration);
}

void SimulatedDisk::set_disk_lost(bool is_lost, const std::string& label) {
  state_->call_targets(&DiskTarget::set_disk_lost, label, is_lost);
}

void SimulatedDisk::set_port_lost(size_t port_index, bool is_lost, const std::string& label) {
  CHECK(state_->ports.at(port_index).target->set_disk_lost(label, is_lost));
}

void SimulatedDisk::set_error_rate(double error_rate, const std::string& label) {
  state_->call_targets(&DiskTarget::set_error_rate, label,
                       std::llround(error_rate * kErrorRateScale));
}

void SimulatedDisk::hold_write(const std::string& label, const WriteHold& hold) {
  state_->call_targets(&DiskTarget::hold_write, label, hold);
}

size_t SimulatedDisk::release_writes() {
  size_t write_count = 0;
  for (const Port& port : state_->ports) {
    write_count += port.target->release_writes().value();
  }
  return write_count;
}

std::vector<ImageRange> SimulatedDisk::list_held_ranges() const {
  std::vector<ImageRange> ranges;
  for (const Port& port : state_->ports) {
    for (const DiskRequest& write : port.target->list_held_writes()) {
      ranges.push_back({write.header.argument, write.header.size});
    }
  }
  return ranges;
}

SectorFaults& SimulatedDisk::get_sector_faults() {
  CHECK(state_->ports.size() == 1);
  return state_->ports.front().target->get_sector_faults();
}

void SimulatedDisk::grow_disk(uint64_t size) {
  state_->call_targets(&DiskTarget::grow_image, size);
}

void SimulatedDisk::set_latency(Duration latency, Duration jitter) {
  state_->call_targets(&DiskTarget::set_latency, latency, jitter);
}

void SimulatedDisk::set_path_latency(Duration latency, const std::string& label) {
  state_->call_targets(&DiskTarget::set_path_latency, label, latency);
}

void SimulatedDisk::set_limits(PortLimits limits) {
  for (const Port& port : state_->ports) {
    port.target->set_limits(limits, state_->environment.loop.get_time());
  }
}

void SimulatedDisk::inject_power_loss() {
  state_->call_targets(&DiskTarget::inject_power_loss, state_->environment.random);
}

DiskStatistics SimulatedDisk::get_statistics() const {
  DiskStatistics sum;
  for (const Port& port : state_->ports) {
    add_port_statistics(sum, port.target->get_statistics());
  }
  return sum;
}

DiskStatistics SimulatedDisk::get_port_statistics(size_t port_index) const {
  return state_->ports.at(port_index).target->get_statistics();
}

std::vector<ReservationKey> SimulatedDisk::get_registered_keys() const {
  return state_->ports.front().target->get_reservations().get_keys();
}

std::optional<ReservationKey> SimulatedDisk::get_reservation_key() const {
  return state_->ports.front().target->get_reservations().get_holder_key();
}

Bytes SimulatedDisk::read_image(uint64_t offset, size_t size) const {
  Bytes data;
  for (const DiskRange& part : list_locations(read_redirections(state_->ports), {offset, size})) {
    append_bytes(data, read_bytes(state_->ports, part.offset, part.size));
  }
  return data;
}

void SimulatedDisk::write_image(uint64_t offset, ByteSpan data) {
  ByteReader reader(data);
  for (const DiskRange& part :
       list_locations(read_redirections(state_->ports), {offset, data.size()})) {
    visit_chunks(state_->ports, part, [&](Port& port, DiskRange range) {
      CHECK(port.target->overwrite_image(range.offset, reader.read_bytes(range.size)));
    });
  }
}

uint64_t SimulatedDisk::compute_digest() const {
  uint64_t digest = 0;
  for (const Port& port : state_->ports) {
    digest += port.image.compute_digest();
  }
  return digest;
}

}  // namespace rollfs
