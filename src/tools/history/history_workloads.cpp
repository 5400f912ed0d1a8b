#include "tools/history/history_workloads.h"

#include <fcntl.h>

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "tools/bench/data_pattern.h"
#include "tools/history/history_workload_factories.h"

namespace rollfs {
namespace {

// Turns ENOENT into an absent value.
Result<std::optional<BenchFile>> accept_missing_name(Result<BenchFile> file) {
  if (!file && file.error().code == ENOENT) {
    return std::nullopt;
  }
  return std::optional(TRY(std::move(file)));
}

// All nodes overwrite and read one range of each file, through descriptors that stay open.
class RegisterClient : public HistoryClient {
 public:
  using HistoryClient::HistoryClient;

  Result<> create_files() override {
    for (uint64_t object = 0; object < get_shared_file_count(); ++object) {
      TRY(write_register(object, kInitialValue, kHistoryCreateFlags));
    }
    return {};
  }

  Result<> run_step() override {
    const uint64_t object = get_random().generate_below(get_shared_file_count());
    return get_random().generate_bool(kHistoryWriteProbability)
               ? write_register(object, generate_value(), O_RDWR)
               : read_register(object);
  }

  Result<> read_final_state() override {
    for (uint64_t object = 0; object < get_shared_file_count(); ++object) {
      TRY(read_register(object));
    }
    return {};
  }

 protected:
  Result<> read_register(uint64_t object, int flags = O_RDWR) {
    BenchFile& file = *TRY(get_file(object, flags));
    const Range range = get_range(object);
    TRY(record_call(
        {.action = HistoryAction::kRead, .object = object},
        [&] { return file.read_at(range.offset, get_context().buffer.first(range.size)); },
        [&](HistoryEvent& event, const Result<ByteSpan>& data) {
          apply_observation(event, get_codec().decode(object, range.size, *data));
        }));
    return {};
  }

 private:
  struct Range {
    uint64_t offset = 0;
    size_t size = 0;
  };

  // One register has the size of the largest atomic call. Some ranges split blocks at both ends.
  static Range get_range(uint64_t object) {
    constexpr std::array<Range, 5> kRanges = {
        {{0, 1000}, {0, 8 * kKiB}, {3000, 20'000}, {0, 64 * kKiB}, {4095, 150'000}}};
    return object == 0 ? Range{.size = kClientBufferSize} : kRanges.at(object % kRanges.size());
  }

  Result<> write_register(uint64_t object, uint64_t value, int flags) {
    BenchFile& file = *TRY(get_file(object, flags));
    TRY(write_value(file, object, value, get_range(object).offset, get_range(object).size));
    return sync_value_randomly(file, object, value);
  }
};

// Only reads one register. When its node is cut off, the other clients block at their next write or
// cache miss, so this is the one that would see stale data after the eviction. It is also the only
// long-lived read-only descriptor, which a filesystem may cache differently.
class PollingClient : public RegisterClient {
 public:
  using RegisterClient::RegisterClient;

  Result<> run_step() override {
    return read_register(1 + (get_context().node % (get_shared_file_count() - 1)), O_RDONLY);
  }
};

// Each node cycles its own file through three states, which all nodes read: the full value v, its
// head alone (v + 1), and its head extended with zeros (v + 2). With a single writer, no other
// write hides one that a crash loses.
class TruncateClient : public HistoryClient {
 public:
  using HistoryClient::HistoryClient;

  Result<> create_files() override {
    for (uint64_t object = 0; object < get_context().node_count; ++object) {
      BenchFile& file = *TRY(get_file(object, kHistoryCreateFlags));
      TRY(write_value(file, object, kInitialValue, 0, kFullSize));
      TRY(sync_value_randomly(file, object, kInitialValue));
    }
    return {};
  }

  Result<> run_step() override {
    return get_random().generate_bool(kHistoryWriteProbability)
               ? advance_state()
               : read_state(get_random().generate_below(get_context().node_count));
  }

  void close_files() override {
    HistoryClient::close_files();
    state_ = kExtended;  // The true state is unknown, so the next step overwrites the file.
  }

  Result<> read_final_state() override {
    for (uint64_t object = 0; object < get_context().node_count; ++object) {
      TRY(read_state(object));
    }
    return {};
  }

 private:
  static constexpr size_t kFullSize = 40'000;
  static constexpr size_t kHeadSize = 5000;
  static constexpr uint64_t kFull = 0;
  static constexpr uint64_t kTruncated = 1;
  static constexpr uint64_t kExtended = 2;

  Result<> advance_state() {
    const uint64_t object = get_context().node;
    BenchFile& file = *TRY(get_file(object, O_RDWR));
    state_ = state_ == kExtended ? kFull : state_ + 1;
    if (state_ == kFull) {
      value_ = generate_value();
      TRY(write_value(file, object, value_, 0, kFullSize));
    } else {
      const off_t size = state_ == kTruncated ? kHeadSize : kFullSize;
      TRY(record_call(
          {.action = HistoryAction::kWrite, .object = object, .value = value_ + state_}, [&] {
            return file.invoke_call("ftruncate",
                                    [&](int descriptor) { return ::ftruncate(descriptor, size); });
          }));
    }
    return sync_value_randomly(file, object, value_ + state_);
  }

  [[nodiscard]] HistoryObservation decode_state(uint64_t object, ByteSpan data) const {
    const auto is_zero = [](std::byte byte) { return byte == std::byte{0}; };
    const bool is_extended =
        data.size() == kFullSize && std::ranges::all_of(data.subspan(kHeadSize), is_zero);
    if (data.size() != kHeadSize && !is_extended) {
      return get_codec().decode(object, kFullSize, data);
    }
    HistoryObservation observation = get_codec().decode(object, kHeadSize, data.first(kHeadSize));
    observation.value += is_extended ? kExtended : kTruncated;
    return observation;
  }

  Result<> read_state(uint64_t object) {
    BenchFile& file = *TRY(get_file(object, O_RDWR));
    TRY(record_call(
        {.action = HistoryAction::kRead, .object = object},
        [&] { return file.read_at(0, get_context().buffer.first(kFullSize + 1)); },
        [&](HistoryEvent& event, const Result<ByteSpan>& data) {
          apply_observation(event, decode_state(object, *data));
        }));
    return {};
  }

  uint64_t value_ = 0;
  uint64_t state_ = kExtended;
};

// All nodes replace each name by renaming a new file onto it, and read it by name.
class PublishClient : public HistoryClient {
 public:
  using HistoryClient::HistoryClient;

  Result<> create_files() override {
    for (uint64_t object = 0; object < get_shared_file_count(); ++object) {
      TRY(publish_value(object, kInitialValue));
    }
    return {};
  }

  Result<> run_step() override {
    const uint64_t object = get_random().generate_below(get_shared_file_count());
    return get_random().generate_bool(kHistoryWriteProbability)
               ? publish_value(object, generate_value())
               : read_name(object);
  }

  void close_files() override { root_.reset(); }

  Result<> read_final_state() override {
    for (uint64_t object = 0; object < get_shared_file_count(); ++object) {
      TRY(read_name(object));
    }
    return {};
  }

 private:
  static constexpr size_t kFileSize = 30'000;

  Result<> publish_value(uint64_t object, uint64_t value) {
    // Half of the renames cross directories.
    const std::string path = get_random().generate_bool(0.5)
                                 ? fmt::format("{}.{}", get_path(object), value)
                                 : fmt::format("data/{}.{}", object, value);
    BenchFile file = TRY(open_file(path, kHistoryCreateFlags));
    const ByteSpan data = encode_value(object, value, kFileSize);
    TRY(record_call({.action = HistoryAction::kOtherIo}, [&] { return file.write_at(0, data); }));
    TRY(close_file(file));
    return record_call({.action = HistoryAction::kWrite, .object = object, .value = value},
                       [&] { return get_context().mount.rename_file(path, get_path(object)); });
  }

  // Resolves the name from an open directory. ENOENT is then an answer of the filesystem, and never
  // of the directory that a vanished mount leaves.
  Result<BenchFile> open_name(uint64_t object) {
    const std::string path = get_path(object);
    const int64_t descriptor = TRY(root_->invoke_call(
        "open", [&](int root) { return ::openat(root, path.c_str(), O_RDONLY | O_CLOEXEC); }));
    BenchMount& mount = get_context().mount;
    return BenchFile(mount, mount.get_full_path(path),
                     FileDescriptor(static_cast<int>(descriptor)));
  }

  Result<> read_name(uint64_t object) {
    if (!root_) {
      root_ = TRY(open_file("", O_RDONLY | O_DIRECTORY));
    }
    HistoryEvent read;
    std::optional<BenchFile> file = TRY(record_call(
        {.action = HistoryAction::kOpen, .object = object},
        [&] { return accept_missing_name(open_name(object)); },
        [&](HistoryEvent& event, const Result<std::optional<BenchFile>>& result) {
          event.action = result->has_value() ? event.action : HistoryAction::kMissingName;
          read = event;
        }));
    if (!file) {
      return {};
    }
    const ByteSpan data = TRY(record_call({.action = HistoryAction::kOtherIo}, [&] {
      return file->read_at(0, get_context().buffer.first(kFileSize + 1));
    }));
    // The open selected the version, so the read has the times of the open.
    apply_observation(read, get_codec().decode(object, kFileSize, data));
    get_context().recorder.add_event(read);
    return close_file(*file);
  }

  std::optional<BenchFile> root_;
};

// Nodes publish files under a few names, which other nodes soon replace or unlink. Each node keeps
// some of the files open, from a fraction of a second to a minute, and uses them as registers. The
// object of a file is its first value. Each node also keeps one large unlinked file, whose space
// is noticeable if a crash of the node leaks it.
class OrphanClient : public HistoryClient {
 public:
  using HistoryClient::HistoryClient;

  Result<> create_files() override { return {}; }

  Result<> run_step() override {
    if (!large_file_) {
      return create_large_file();
    }
    const std::string path = get_path(get_random().generate_below(get_shared_file_count()));
    const uint64_t percentile = get_random().generate_below(100);
    if (percentile < 10) {
      return publish_file(path);
    }
    if (percentile < 15) {
      return record_call({.action = HistoryAction::kUnlink}, [&] {
        const Result<> result = get_context().mount.unlink_file(path, ENOENT);
        return !result && result.error().code == ENOENT ? Result<>() : result;
      });
    }
    if (percentile < 30) {
      return hold_file(path);
    }
    if (read_bench_clock() >= next_large_read_time_) {
      next_large_read_time_ = read_bench_clock() + kLargeReadInterval;
      const uint64_t part_count = get_context().large_orphan_size / kClientBufferSize;
      return part_count == 0
                 ? Result<>()
                 : verify_large_part(get_random().generate_below(part_count) * kClientBufferSize);
    }
    std::optional<HeldFile>& held = held_files_.at(get_random().generate_below(kHeldFileCount));
    if (!held) {
      return {};
    }
    return get_random().generate_bool(kHistoryWriteProbability)
               ? write_held_file(*held, generate_value())
               : read_held_file(*held);
  }

  void close_files() override {
    for (std::optional<HeldFile>& held : held_files_) {
      std::ignore = release_file(held);
    }
    if (large_file_) {
      std::ignore = verify_large_file();
      std::ignore = close_file(large_file_->file);
      large_file_.reset();
    }
  }

  Result<> read_final_state() override { return {}; }

 private:
  static constexpr size_t kFileSize = 50'000;
  static constexpr size_t kHeldFileCount = 8;
  // Makes the loss of the large file show soon after the fault that caused it.
  static constexpr Duration kLargeReadInterval = 5s;

  struct HeldFile {
    BenchFile file;
    uint64_t object = 0;  // 0 until the first read identifies the file.
    WallTime open_time;
  };

  static HistoryEvent make_event(HistoryAction action, const HeldFile& held, uint64_t value = 0) {
    return {.action = action,
            .object = held.object,
            .value = value,
            .argument = static_cast<uint64_t>(held.open_time.time_since_epoch().count())};
  }

  Result<HeldFile> create_file() {
    const uint64_t object = generate_value();
    const WallTime open_time = get_context().recorder.read_clock();
    BenchFile file = TRY(open_file(get_path(object), kHistoryCreateFlags));
    return HeldFile{.file = std::move(file), .object = object, .open_time = open_time};
  }

  Result<> write_held_file(HeldFile& held, uint64_t value) {
    const ByteSpan data = encode_value(held.object, value, kFileSize);
    TRY(record_call(make_event(HistoryAction::kWrite, held, value),
                    [&] { return held.file.write_at(0, data); }));
    return sync_value_randomly(held.file, held.object, value);
  }

  Result<> read_held_file(HeldFile& held) {
    TRY(record_call(
        make_event(HistoryAction::kRead, held),
        [&] { return held.file.read_at(0, get_context().buffer.first(kFileSize + 1)); },
        [&](HistoryEvent& event, const Result<ByteSpan>& data) {
          if (held.object == 0) {
            event.object = held.object = ByteReader(*data).read<HistoryBlockHeader>().object;
          }
          apply_observation(event, get_codec().decode(held.object, kFileSize, *data));
        }));
    return {};
  }

  Result<> publish_file(const std::string& path) {
    HeldFile held = TRY(create_file());
    TRY(write_held_file(held, held.object));
    TRY(close_file(held.file));
    return record_call({.action = HistoryAction::kUnlink}, [&] {
      return get_context().mount.rename_file(get_path(held.object), path);
    });
  }

  Result<> release_file(std::optional<HeldFile>& slot) {
    std::optional<HeldFile> held = std::exchange(slot, std::nullopt);
    if (!held) {
      return {};
    }
    TRY(read_held_file(*held));
    return close_file(held->file);
  }

  Result<> hold_file(const std::string& path) {
    // Each slot is replaced half as often as the previous one.
    const auto index = static_cast<size_t>(std::countr_zero(get_random().generate_key()));
    std::optional<HeldFile>& slot = held_files_.at(std::min(index, kHeldFileCount - 1));
    TRY(release_file(slot));
    const WallTime open_time = get_context().recorder.read_clock();
    std::optional<BenchFile> file = TRY(record_call({.action = HistoryAction::kOpen}, [&] {
      return accept_missing_name(get_context().mount.open_file(path, O_RDWR, ENOENT));
    }));
    if (!file) {
      return {};
    }
    return read_held_file(slot.emplace(HeldFile{.file = std::move(*file), .open_time = open_time}));
  }

  [[nodiscard]] uint64_t get_large_file_key(const HeldFile& held) const {
    return derive_key(get_context().salt, held.object);
  }

  Result<> create_large_file() {
    const HistoryClientContext& context = get_context();
    HeldFile held = TRY(create_file());
    for (uint64_t offset = 0; offset < context.large_orphan_size; offset += kClientBufferSize) {
      generate_pattern(get_large_file_key(held), offset, context.buffer);
      TRY(record_call({.action = HistoryAction::kOtherIo},
                      [&] { return held.file.write_at(offset, context.buffer); }));
    }
    TRY(record_call({.action = HistoryAction::kOtherIo}, [&] { return held.file.sync(); }));
    TRY(record_call({.action = HistoryAction::kUnlink},
                    [&] { return context.mount.unlink_file(get_path(held.object)); }));
    large_file_ = std::move(held);
    return {};
  }

  Result<> verify_large_part(uint64_t offset) {
    TRY(record_call(
        make_event(HistoryAction::kRead, *large_file_),
        [&] { return large_file_->file.read_at(offset, get_context().buffer); },
        [&](HistoryEvent& event, const Result<ByteSpan>& data) {
          const bool is_intact = data->size() == kClientBufferSize &&
                                 verify_pattern(get_large_file_key(*large_file_), offset, *data);
          event.action = is_intact ? HistoryAction::kOtherIo : HistoryAction::kCorruptRead;
          event.argument = offset;
        }));
    return {};
  }

  Result<> verify_large_file() {
    for (uint64_t offset = 0; offset < get_context().large_orphan_size;
         offset += kClientBufferSize) {
      TRY(verify_large_part(offset));
    }
    return {};
  }

  std::array<std::optional<HeldFile>, kHeldFileCount> held_files_;
  std::optional<HeldFile> large_file_;
  TimePoint next_large_read_time_ = read_bench_clock() + kLargeReadInterval;
};

}  // namespace

std::unique_ptr<HistoryClient> make_history_client(const HistoryClientContext& context) {
  switch (context.workload) {
    case HistoryWorkload::kRegister:
      return context.is_polling ? std::make_unique<PollingClient>(context)
                                : std::make_unique<RegisterClient>(context);
    case HistoryWorkload::kTruncate:
      return std::make_unique<TruncateClient>(context);
    case HistoryWorkload::kPublish:
      return std::make_unique<PublishClient>(context);
    case HistoryWorkload::kOrphan:
      return std::make_unique<OrphanClient>(context);
    case HistoryWorkload::kAppend:
      return make_append_client(context);
    case HistoryWorkload::kGrowth:
      return make_growth_client(context);
    case HistoryWorkload::kMapping:
      return make_mapping_client(context);
    case HistoryWorkload::kTime:
      return make_time_client(context);
    case HistoryWorkload::kPermission:
      return make_permission_client(context);
    case HistoryWorkload::kSeal:
      return make_seal_client(context);
    case HistoryWorkload::kDeferral:
      return make_deferral_client(context);
    case HistoryWorkload::kName:
      return make_name_client(context);
    case HistoryWorkload::kSize:
      return make_size_client(context);
    case HistoryWorkload::kLock:
    case HistoryWorkload::kBarrier:
      return make_file_lock_client(context);
    default:
      CHECK(context.workload == HistoryWorkload::kLog);
      return make_log_client(context);
  }
}

}  // namespace rollfs
