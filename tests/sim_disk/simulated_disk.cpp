#include "sim_disk/simulated_disk.h"

#include <cmath>

#include "format/view_codec.h"
#include "sim_disk/memory_image.h"
#include "tools/disk_server/acceptor.h"
#include "tools/disk_server/disk_service.h"

namespace rollfs {
namespace {

constexpr uint16_t kPort = 3260;

Bytes read_bytes(MemoryImage& image, uint64_t offset, size_t size) {
  Bytes data(size);
  CHECK(image.read(offset, data));
  return data;
}

// Returns those of the newest intact view.
std::vector<Redirection> read_redirections(MemoryImage& image) {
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
      : simulator(owner),
        address{options.host, kPort},
        environment(owner.add_process(options.host).get_environment()),
        image({options.size, options.sector_size}, environment.random.generate_integer()),
        target(DiskTarget::create(image, environment.random).value()),
        service(
            environment, [](const std::function<void()>& function) { function(); }, *target, key),
        scope(environment.loop) {
    scope.spawn(accept_disk_connections(environment, environment.network.listen(address).value(),
                                        key,
                                        std::bind_front(&DiskService::add_connection, &service)));
  }

  Simulator& simulator;
  Address address;
  Environment environment;
  DiskAccessKey key = load_disk_access_key({}).value();  // The one that clients load.
  MemoryImage image;
  std::unique_ptr<DiskTarget> target;
  DiskService service;
  TaskScope scope;
};

SimulatedDisk::SimulatedDisk(Simulator& simulator, const SimulatedDiskOptions& options)
    : state_(std::make_unique<State>(simulator, options)) {
  set_latency(options.latency, options.jitter);
  set_limits(options.limits);
}

SimulatedDisk::~SimulatedDisk() = default;

std::string SimulatedDisk::get_url() const { return "tcp://" + state_->address.to_string(); }

const std::string& SimulatedDisk::get_host() const { return state_->address.host; }

std::unique_ptr<BlockDevice> SimulatedDisk::open_device(SimulatedProcess& process,
                                                        std::string label) {
  return state_->simulator
      .run_task(process, open_block_device(process.get_environment(), get_url(),
                                           {.label = std::move(label)}))
      .value();
}

void SimulatedDisk::pause_commands(Duration duration, const std::string& label) {
  CHECK(state_->target->pause_commands(label, state_->environment.loop.get_time(), duration));
}

void SimulatedDisk::set_disk_lost(bool is_lost, const std::string& label) {
  CHECK(state_->target->set_disk_lost(label, is_lost));
}

void SimulatedDisk::set_error_rate(double error_rate, const std::string& label) {
  CHECK(state_->target->set_error_rate(label, std::llround(error_rate * kErrorRateScale)));
}

void SimulatedDisk::hold_write(const std::string& label, WriteHold hold) {
  CHECK(state_->target->hold_write(label, std::move(hold)));
}

size_t SimulatedDisk::release_writes() { return state_->target->release_writes().value(); }

std::vector<ImageRange> SimulatedDisk::list_held_ranges() const {
  std::vector<ImageRange> ranges;
  for (const DiskRequest& write : state_->target->list_held_writes()) {
    ranges.push_back({write.header.argument, write.header.size});
  }
  return ranges;
}

SectorFaults& SimulatedDisk::get_sector_faults() { return state_->target->get_sector_faults(); }

void SimulatedDisk::grow_disk(uint64_t size) { CHECK(state_->target->grow_image(size)); }

void SimulatedDisk::set_latency(Duration latency, Duration jitter) {
  CHECK(state_->target->set_latency(latency, jitter));
}

void SimulatedDisk::set_path_latency(Duration latency, const std::string& label) {
  CHECK(state_->target->set_path_latency(label, latency));
}

void SimulatedDisk::set_limits(PortLimits limits) {
  state_->target->set_limits(limits, state_->environment.loop.get_time());
}

void SimulatedDisk::inject_power_loss() {
  CHECK(state_->target->inject_power_loss(state_->environment.random));
}

DiskStatistics SimulatedDisk::get_statistics() const { return state_->target->get_statistics(); }

std::vector<ReservationKey> SimulatedDisk::get_registered_keys() const {
  return state_->target->get_reservations().get_keys();
}

std::optional<ReservationKey> SimulatedDisk::get_reservation_key() const {
  return state_->target->get_reservations().get_holder_key();
}

Bytes SimulatedDisk::read_image(uint64_t offset, size_t size) const {
  Bytes data;
  for (const DiskRange& part : list_locations(read_redirections(state_->image), {offset, size})) {
    append_bytes(data, read_bytes(state_->image, part.offset, part.size));
  }
  return data;
}

void SimulatedDisk::write_image(uint64_t offset, ByteSpan data) {
  ByteReader reader(data);
  for (const DiskRange& part :
       list_locations(read_redirections(state_->image), {offset, data.size()})) {
    CHECK(state_->target->overwrite_image(part.offset, reader.read_bytes(part.size)));
  }
}

uint64_t SimulatedDisk::compute_digest() const { return state_->image.compute_digest(); }

}  // namespace rollfs
