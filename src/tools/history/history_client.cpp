#include "tools/history/history_client.h"

namespace rollfs {

// A delay between the two readings makes a sample too late, and would shift the whole record
// against those of other machines.
WallTime HistoryRecorder::measure_wall_origin() {
  constexpr int kSampleCount = 100;
  WallTime origin = WallTime::max();
  for (int index = 0; index < kSampleCount; ++index) {
    const Duration elapsed = read_bench_clock().time_since_epoch();
    origin = std::min<WallTime>(origin, std::chrono::system_clock::now() - elapsed);
  }
  return origin;
}

void HistoryRecorder::add_event(const HistoryEvent& event) {
  const std::scoped_lock lock(mutex_);
  events_.push_back(event);
}

std::vector<HistoryEvent> HistoryRecorder::take_events() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(events_, {});
}

HistoryClient::HistoryClient(const HistoryClientContext& context)
    : context_(context),
      codec_(derive_key(context.salt, static_cast<uint64_t>(context.workload))),
      random_(derive_key(derive_key(context.seed, context.node),
                         static_cast<uint64_t>(context.workload))) {}

void HistoryClient::close_files() {
  for (auto& [object, file] : files_) {
    std::ignore = close_file(file);
  }
  files_.clear();
}

void HistoryClient::record_revocable_event(HistoryEvent event, bool is_confirmed) {
  if (!is_confirmed) {
    event.action = HistoryAction::kUnconfirmedWrite;
    event.end_time = context_.recorder.read_clock();
  }
  context_.recorder.add_event(event);
}

uint64_t HistoryClient::get_modification_ns(const struct stat& attributes) {
  return ((attributes.st_mtim.tv_sec * 1s) + (attributes.st_mtim.tv_nsec * 1ns)) / 1ns;
}

void HistoryClient::apply_observation(HistoryEvent& event, const HistoryObservation& observation) {
  event.action = observation.action;
  event.value = observation.value;
  event.argument = observation.argument;
}

uint64_t HistoryClient::generate_value() {
  sequence_number_ += 4;
  return make_history_value(context_.node, sequence_number_);
}

std::string HistoryClient::get_path(uint64_t object) const {
  return fmt::format("data/{}/{}", get_name(context_.workload), object);
}

ByteSpan HistoryClient::encode_value(uint64_t object, uint64_t value, size_t size) {
  const MutableByteSpan data = context_.buffer.first(size);
  codec_.encode(object, value, data);
  return data;
}

Result<BenchFile*> HistoryClient::get_file(uint64_t object, int flags) {
  if (!files_.contains(object)) {
    BenchFile file = TRY(open_file(get_path(object), flags));
    files_.emplace(object, std::move(file));
  }
  return &files_.at(object);
}

Result<BenchFile> HistoryClient::open_file(const std::string& path, int flags) {
  return record_call({.action = HistoryAction::kOpen},
                     [&] { return context_.mount.open_file(path, flags); });
}

Result<> HistoryClient::close_file(BenchFile& file) {
  return record_call({.action = HistoryAction::kClose}, [&] { return file.close(); });
}

Result<> HistoryClient::write_value(BenchFile& file, uint64_t object, uint64_t value,
                                    uint64_t offset, size_t size) {
  const ByteSpan data = encode_value(object, value, size);
  return record_call({.action = HistoryAction::kWrite, .object = object, .value = value},
                     [&] { return file.write_at(offset, data); });
}

Result<> HistoryClient::sync_value_randomly(BenchFile& file, uint64_t object, uint64_t value) {
  if (value != kInitialValue && !random_.generate_bool(0.2)) {
    return {};
  }
  return record_call({.action = HistoryAction::kSync, .object = object, .value = value},
                     [&] { return file.sync(); });
}

}  // namespace rollfs
