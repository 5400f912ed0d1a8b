#include "tools/disk_server/disk_target.h"

#include "base/probe.h"

namespace rollfs {
namespace {

constexpr Duration kMaxLatency = 10s;
constexpr Duration kMaxPauseDuration = 24h * 365;

void increase_counter(uint64_t& counter, uint64_t amount = 1) {
  std::atomic_ref(counter).fetch_add(amount, std::memory_order_relaxed);
}

bool is_reservation_change(DiskOpcode opcode) {
  return (opcode >= DiskOpcode::kRegister && opcode <= DiskOpcode::kPreemptAndAbort) ||
         opcode == DiskOpcode::kImportReservations;
}

bool is_io_opcode(DiskOpcode opcode) {
  return opcode >= DiskOpcode::kRead && opcode <= DiskOpcode::kDiscard;
}

bool is_supported(DiskOpcode opcode, PortRole role) {
  if (!role.is_authority()) {
    return is_io_opcode(opcode) || opcode == DiskOpcode::kImportReservations;
  }
  return is_io_opcode(opcode) ||
         (opcode >= DiskOpcode::kRegister && opcode <= DiskOpcode::kReadReservation) ||
         opcode == DiskOpcode::kExportReservations;
}

Result<> validate_request(const DiskRequest& request, ImageGeometry geometry) {
  const DiskOpcode opcode = request.header.opcode;
  const uint64_t offset = request.header.argument;
  const uint64_t size = request.header.size;
  if (!is_supported(opcode, geometry.role)) {
    return make_error(EOPNOTSUPP, "opcode {} is not a command of port {}", static_cast<int>(opcode),
                      geometry.role.index.value());
  }
  const uint64_t expected_payload_size =
      is_write_opcode(opcode) || opcode == DiskOpcode::kImportReservations ? size : 0;
  if (request.payload.size() != expected_payload_size) {
    return make_error(EINVAL, "opcode {} has a payload of {} bytes instead of {}",
                      static_cast<int>(opcode), request.payload.size(), expected_payload_size);
  }
  if (!is_io_opcode(opcode) || opcode == DiskOpcode::kFlush) {
    return {};
  }
  if (size == 0 || get_transfer_size(request.header) > BlockDevice::kMaxTransferSize) {
    return make_error(EINVAL, "transfer size {} is outside [1, {}]", size,
                      BlockDevice::kMaxTransferSize);
  }
  if (offset % geometry.sector_size != 0 || size % geometry.sector_size != 0) {
    return make_error(EINVAL, "offset {} and size {} must be multiples of the sector size {}",
                      offset, size, geometry.sector_size);
  }
  if (offset > geometry.size || size > geometry.size - offset) {
    return make_error(EINVAL, "offset {} and size {} exceed the disk size {}", offset, size,
                      geometry.size);
  }
  return {};
}

Result<> validate_duration(std::string_view name, Duration duration, Duration maximum) {
  if (duration < 0s || duration > maximum) {
    return make_error(EINVAL, "{} of {} ns is outside [0 s, {} s]", name, duration.count(),
                      maximum / 1s);
  }
  return {};
}

Result<> validate_sector_offset(uint64_t offset, const DiskDescription& disk) {
  if (offset % disk.sector_size != 0 || offset >= disk.size) {
    return make_error(EINVAL,
                      "offset {} must be a multiple of the sector size {} below the disk size {}",
                      offset, disk.sector_size.value(), disk.size.value());
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<DiskTarget>> DiskTarget::create(Image& image, Random& random) {
  const Bytes encoded_table = TRY(image.load_reservations());
  ReservationTable reservations = TRY(ReservationTable::decode(encoded_table));
  return std::unique_ptr<DiskTarget>(
      new DiskTarget(image, std::move(reservations), random.generate_integer()));
}

DiskTarget::DiskTarget(Image& image, ReservationTable reservations, uint64_t power_cycle_id)
    : image_(image),
      cache_(image),
      reservations_(std::move(reservations)),
      power_cycle_id_(power_cycle_id) {}

DiskDescription DiskTarget::get_description() const {
  const std::shared_lock lock(mutex_);
  return describe_disk();
}

Result<DiskDescription> DiskTarget::attach_queue(CommandQueue& queue) {
  const std::scoped_lock lock(mutex_);
  const DiskClientIdentity& identity = queue.identity_;
  if (faults_.get_effective_faults(identity.label).is_disk_lost) {
    return make_error(ENXIO, "injected disk loss for label '{}'", identity.label);
  }
  if (queues_.size() >= kMaxInitiatorCount && !queues_.contains(identity.initiator)) {
    return make_error(EUSERS, "the disk has its maximum of {} initiators", kMaxInitiatorCount);
  }
  CommandQueue*& current = queues_[identity.initiator].at(static_cast<size_t>(identity.lane));
  if (current != nullptr) {
    count_probe("disk.connection_superseded");
    current->close();
  }
  current = &queue;
  return describe_disk();
}

void DiskTarget::detach_queue(CommandQueue& queue) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = queues_.find(queue.identity_.initiator); entry != queues_.end()) {
    std::ranges::replace(entry->second, &queue, nullptr);
    if (entry->second == InitiatorQueues{}) {
      queues_.erase(entry);
    }
  }
}

Result<> DiskTarget::enqueue_command(CommandQueue& queue, DiskRequest request, TimePoint now,
                                     Random& random) {
  TRY(validate_request(request, image_.get_geometry()));
  const std::shared_lock lock(mutex_);
  const Duration jitter = jitter_ > 0s ? Duration(random.generate_below(jitter_.count())) : 0s;
  const Duration latency =
      latency_ + faults_.get_effective_faults(queue.identity_.label).path_latency;
  const TimePoint transfer_end_time = port_.append_command(get_transfer_size(request.header), now);
  queue.commands_.emplace(transfer_end_time + latency + jitter,
                          CommandQueue::Command{std::move(request), transfer_end_time});
  return {};
}

std::optional<TimePoint> DiskTarget::get_next_execution_time(const CommandQueue& queue) const {
  const std::shared_lock lock(mutex_);
  return find_execution_time(queue);
}

bool DiskTarget::is_paused(const CommandQueue& queue, TimePoint now) const {
  const std::shared_lock lock(mutex_);
  return faults_.get_effective_faults(queue.identity_.label).pause_end > now;
}

std::optional<ExecutedCommand> DiskTarget::execute_next_command(CommandQueue& queue, TimePoint now,
                                                                Random& random) {
  const std::optional<DiskRequestHeader> due_header = find_due_command(queue, now);
  if (!due_header) {
    return std::nullopt;
  }
  const DiskRequestHeader header = *due_header;
  const bool may_be_held =
      has_holds_ && (is_write_opcode(header.opcode) || header.opcode == DiskOpcode::kDiscard);
  const bool is_exclusive = may_be_held || is_reservation_change(header.opcode);
  const auto exclusive_lock =
      is_exclusive ? std::unique_lock(mutex_) : std::unique_lock(mutex_, std::defer_lock);
  const auto shared_lock =
      is_exclusive ? std::shared_lock(mutex_, std::defer_lock) : std::shared_lock(mutex_);
  // set_limits() can have reordered the queue.
  if (queue.is_closed() || find_execution_time(queue) > now ||
      queue.commands_.begin()->second.request.header.request_id != header.request_id) {
    return std::nullopt;
  }
  const auto node = queue.commands_.extract(queue.commands_.begin());
  if (may_be_held && try_hold_write(queue, node.mapped())) {
    return std::nullopt;
  }
  Result<Buffer> result =
      is_reservation_change(header.opcode)
          ? change_reservations(queue.identity_.initiator, node.mapped().request)
          : execute_data_command(queue, node.mapped(), random);
  if (!result && result.error().code == kErrorFenced) {
    increase_counter(statistics_.fenced_command_count);
  }
  return ExecutedCommand{header, std::move(result)};
}

std::optional<DiskRequestHeader> DiskTarget::find_due_command(const CommandQueue& queue,
                                                              TimePoint now) const {
  const std::shared_lock lock(mutex_);
  if (queue.commands_.empty() || queue.commands_.begin()->first > now) {
    return std::nullopt;
  }
  return queue.commands_.begin()->second.request.header;
}

Result<> DiskTarget::pause_commands(const std::string& label, TimePoint now, Duration duration) {
  TRY(validate_duration("pause", duration, kMaxPauseDuration));
  const std::scoped_lock lock(mutex_);
  InitiatorFaults* faults = TRY(get_fault_entry(label));
  faults->pause_end = now + duration;
  for (const CommandQueue* queue : get_open_queues()) {
    queue->notify_();
  }
  return {};
}

Result<> DiskTarget::set_disk_lost(const std::string& label, bool is_lost) {
  const std::scoped_lock lock(mutex_);
  InitiatorFaults* faults = TRY(get_fault_entry(label));
  faults->is_disk_lost = is_lost;
  held_writes_.cancel_hold(label);
  close_queues_without_disk();
  return {};
}

void DiskTarget::close_queues_without_disk() {
  for (CommandQueue* queue : get_open_queues()) {
    if (faults_.get_effective_faults(queue->identity_.label).is_disk_lost) {
      queue->close();
    }
  }
}

Result<> DiskTarget::hold_write(const std::string& label, WriteHold hold) {
  const std::scoped_lock lock(mutex_);
  TRY(get_fault_entry(label));
  held_writes_.set_hold(label, std::move(hold));
  has_holds_ = true;
  return {};
}

bool DiskTarget::try_hold_write(CommandQueue& queue, const CommandQueue::Command& command) {
  const std::string& label = queue.identity_.label;
  if (command.is_aborted || !reservations_.is_write_allowed(queue.identity_.initiator)) {
    return false;
  }
  const std::optional<PathFailure> failure = held_writes_.match_write(label, command.request);
  has_holds_ = held_writes_.has_holds();
  if (!failure) {
    return false;
  }
  held_writes_.add_write(command.request);
  for (const auto& [execution_time, queued] : queue.commands_) {
    if (is_write_opcode(queued.request.header.opcode) && !queued.is_aborted) {
      held_writes_.add_write(queued.request);
    }
  }
  faults_.get_entry(label).is_disk_lost = failure == PathFailure::kDiskLoss;
  queue.close();
  close_queues_without_disk();
  return true;
}

Result<size_t> DiskTarget::release_writes() {
  const std::scoped_lock lock(mutex_);
  const std::vector<DiskRequest> writes = held_writes_.take_writes();
  for (const auto& [header, data] : writes) {
    count_probe("disk.late_write");
    TRY(header.opcode == DiskOpcode::kDiscard
            ? image_.discard({header.argument, header.size})
            : cache_.write(header.argument, data.get_span(), Durability::kDurable));
  }
  return writes.size();
}

std::vector<DiskRequest> DiskTarget::list_held_writes() {
  const std::scoped_lock lock(mutex_);
  return held_writes_.get_writes();
}

Result<> DiskTarget::add_unreadable_sector(uint64_t offset) {
  TRY(validate_sector_offset(offset, get_description()));
  sector_faults_.add_unreadable_sector(offset);
  return {};
}

Result<> DiskTarget::drop_writes(uint64_t offset, uint64_t write_count) {
  TRY(validate_sector_offset(offset, get_description()));
  sector_faults_.set_dropped_writes(
      [offset, write_count](uint64_t write_offset, ByteSpan data) mutable {
        const bool is_dropped =
            write_count > 0 && offset >= write_offset && offset - write_offset < data.size();
        write_count -= is_dropped ? 1 : 0;
        return is_dropped;
      });
  return {};
}

Result<> DiskTarget::set_error_rate(const std::string& label, uint64_t scaled_error_rate) {
  if (scaled_error_rate > kErrorRateScale) {
    return make_error(EINVAL, "error rate {}/{} exceeds 1", scaled_error_rate, kErrorRateScale);
  }
  const std::scoped_lock lock(mutex_);
  InitiatorFaults* faults = TRY(get_fault_entry(label));
  faults->scaled_error_rate = scaled_error_rate;
  return {};
}

Result<> DiskTarget::set_latency(Duration latency, Duration jitter) {
  TRY(validate_duration("latency", latency, kMaxLatency));
  TRY(validate_duration("jitter", jitter, kMaxLatency));
  const std::scoped_lock lock(mutex_);
  latency_ = latency;
  jitter_ = jitter;
  return {};
}

Result<> DiskTarget::set_path_latency(const std::string& label, Duration latency) {
  TRY(validate_duration("latency", latency, kMaxLatency));
  const std::scoped_lock lock(mutex_);
  InitiatorFaults* faults = TRY(get_fault_entry(label));
  faults->path_latency = latency;
  return {};
}

void DiskTarget::set_limits(PortLimits limits, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  port_.reset(limits);
  const std::vector<CommandQueue*> queues = get_open_queues();
  std::multimap<TimePoint, std::pair<CommandQueue*, CommandQueue::Commands::iterator>> waiting;
  for (CommandQueue* queue : queues) {
    for (auto entry = queue->commands_.begin(); entry != queue->commands_.end(); ++entry) {
      if (entry->second.transfer_end_time > now) {
        waiting.emplace(entry->second.transfer_end_time, std::pair(queue, entry));
      }
    }
  }
  for (const auto& [old_end_time, position] : waiting) {
    auto node = position.first->commands_.extract(position.second);
    CommandQueue::Command& command = node.mapped();
    command.transfer_end_time =
        port_.append_command(get_transfer_size(command.request.header), now);
    node.key() += command.transfer_end_time - old_end_time;
    position.first->commands_.insert(std::move(node));
  }
  for (const CommandQueue* queue : queues) {
    queue->notify_();
  }
}

Result<> DiskTarget::inject_power_loss(Random& random) {
  const std::scoped_lock lock(mutex_);
  ++power_cycle_id_;
  ++statistics_.power_loss_count;
  const std::vector<CommandQueue*> queues = get_open_queues();
  for (CommandQueue* queue : queues) {
    queue->close();
  }
  TRY(cache_.inject_power_loss(random));
  for (const CommandQueue* queue : queues) {
    for (const auto& [execution_time, command] : queue->commands_) {
      const auto& [header, data] = command.request;
      if (is_write_opcode(header.opcode) && !command.is_aborted &&
          reservations_.is_write_allowed(queue->identity_.initiator)) {
        TRY(cache_.write_random_sectors(header.argument, data.get_span(), random));
      }
    }
  }
  return {};
}

Result<> DiskTarget::grow_image(uint64_t size) {
  const std::scoped_lock lock(mutex_);
  if (const uint64_t old_size = image_.get_geometry().size; size < old_size) {
    return make_error(EINVAL, "the disk has {} bytes and cannot shrink to {}", old_size, size);
  }
  TRY(image_.grow(size));
  for (CommandQueue* queue : get_open_queues()) {
    queue->close();
  }
  return {};
}

DiskStatistics DiskTarget::get_statistics() const {
  const std::scoped_lock lock(mutex_);
  DiskStatistics statistics = statistics_;
  statistics.initiator_count = queues_.size();
  return statistics;
}

ReservationTable DiskTarget::get_reservations() const {
  const std::shared_lock lock(mutex_);
  return reservations_;
}

Result<> DiskTarget::overwrite_image(uint64_t offset, ByteSpan data) {
  const std::scoped_lock lock(mutex_);
  for (size_t position = 0; position < data.size(); position += BlockDevice::kMaxTransferSize) {
    const size_t size = std::min(data.size() - position, BlockDevice::kMaxTransferSize);
    TRY(cache_.write(offset + position, data.subspan(position, size), Durability::kDurable));
  }
  return {};
}

DiskDescription DiskTarget::describe_disk() const {
  const ImageGeometry geometry = image_.get_geometry();
  return {image_.get_id(), geometry.size, geometry.sector_size, power_cycle_id_};
}

std::optional<TimePoint> DiskTarget::find_execution_time(const CommandQueue& queue) const {
  if (queue.commands_.empty()) {
    return std::nullopt;
  }
  return std::max(queue.commands_.begin()->first,
                  faults_.get_effective_faults(queue.identity_.label).pause_end);
}

Result<Buffer> DiskTarget::execute_data_command(const CommandQueue& queue,
                                                const CommandQueue::Command& command,
                                                Random& random) {
  const auto& [header, data] = command.request;
  const ImageRange range{header.argument, header.size};
  if (header.opcode == DiskOpcode::kReadKeys) {
    return encode_reservation_keys(reservations_.get_keys());
  }
  if (header.opcode == DiskOpcode::kReadReservation) {
    const std::optional<ReservationKey> key = reservations_.get_holder_key();
    return key ? encode_reservation_keys({&*key, 1}) : Buffer();
  }
  if (header.opcode == DiskOpcode::kExportReservations) {
    return header.argument == reservations_.get_generation()
               ? Buffer()
               : encode_reservation_copy(reservations_.make_copy());
  }
  if (header.opcode != DiskOpcode::kRead &&
      (command.is_aborted || !reservations_.is_write_allowed(queue.identity_.initiator))) {
    return make_error(kErrorFenced, "reservation conflict: this initiator is fenced");
  }
  const uint64_t error_rate = faults_.get_effective_faults(queue.identity_.label).scaled_error_rate;
  if (error_rate > 0 && random.generate_below(kErrorRateScale) < error_rate) {
    increase_counter(statistics_.injected_error_count);
    return make_error(EIO, "injected I/O error at offset {}", range.offset);
  }

  if (header.opcode == DiskOpcode::kRead) {
    if (const std::optional<uint64_t> offset = sector_faults_.find_unreadable_sector(range)) {
      increase_counter(statistics_.injected_error_count);
      return make_error(kErrorMedium, "injected medium error at offset {}", *offset);
    }
    increase_counter(statistics_.read_count);
    increase_counter(statistics_.read_bytes, range.size);
    return cache_.read(range);
  }
  if (header.opcode == DiskOpcode::kFlush) {
    increase_counter(statistics_.flush_count);
    cache_.flush();
  } else if (header.opcode == DiskOpcode::kDiscard) {
    increase_counter(statistics_.discard_count);
    TRY(image_.discard(range));
  } else if (!sector_faults_.admit_write(range.offset, data.get_span())) {
    count_probe("disk.write_dropped");
    increase_counter(statistics_.injected_error_count);
  } else {
    increase_counter(statistics_.write_count);
    increase_counter(statistics_.written_bytes, range.size);
    const bool is_durable = header.opcode == DiskOpcode::kWriteDurable;
    TRY(cache_.write(range.offset, data.get_span(),
                     is_durable ? Durability::kDurable : Durability::kVolatile));
  }
  return Buffer();
}

Result<Buffer> DiskTarget::change_reservations(const InitiatorId& initiator,
                                               const DiskRequest& request) {
  ReservationTable changed = reservations_;
  const std::vector<InitiatorId> victims =
      TRY(request.header.opcode == DiskOpcode::kImportReservations
              ? changed.apply_copy(request.payload.get_span())
              : changed.apply_change(initiator, request.header));
  if (changed.get_generation() == reservations_.get_generation()) {
    return Buffer();
  }
  TRY(image_.store_reservations(changed.encode()));
  reservations_ = std::move(changed);
  for (CommandQueue* queue : get_open_queues()) {
    if (std::ranges::count(victims, queue->identity_.initiator) > 0) {
      for (auto& [execution_time, command] : queue->commands_) {
        count_probe("disk.command_aborted");
        command.is_aborted = true;
      }
    }
  }
  return Buffer();
}

std::vector<CommandQueue*> DiskTarget::get_open_queues() const {
  std::vector<CommandQueue*> open_queues;
  for (const auto& [initiator, queues] : queues_) {
    std::ranges::copy_if(queues, std::back_inserter(open_queues), [](const CommandQueue* queue) {
      return queue != nullptr && !queue->is_closed();
    });
  }
  return open_queues;
}

Result<InitiatorFaults*> DiskTarget::get_fault_entry(const std::string& label) {
  if (label.size() > kMaxDiskLabelSize || !faults_.has_capacity_for(label)) {
    return make_error(EINVAL, "label of {} bytes exceeds the limit of {} labels of {} bytes",
                      label.size(), FaultTable::kMaxLabelCount, kMaxDiskLabelSize);
  }
  return &faults_.get_entry(label);
}

}  // namespace rollfs
