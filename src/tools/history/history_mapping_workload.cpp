#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "tools/history/history_child.h"
#include "tools/history/history_workload_factories.h"

namespace rollfs {
namespace {

// Each file has several registers of 8 bytes per page. All nodes write them by stores and by
// pwrite, and read them by loads and by pread. A third of the nodes maps a file read-only.
//
// A fault may lose a store if msync or a signal then reports that. So a store counts as a write
// only once a later msync has succeeded, but with its own times.
class MappingClient : public ChildClient {
 public:
  using ChildClient::ChildClient;

  Result<> create_files() override {
    TRY(get_file(kProbeObject, kHistoryCreateFlags));
    for (uint64_t object = 0; object < get_register_count(); ++object) {
      BenchFile& file = *TRY(get_file(object / kMappedRegistersPerFile, kHistoryCreateFlags));
      TRY(record_call(
          {.action = HistoryAction::kWrite, .object = object, .value = kInitialValue}, [&] {
            return file.write_at(get_offset(object), std::as_bytes(std::span(&kInitialValue, 1)));
          }));
    }
    return {};
  }

  Result<> run_step() override {
    const Result<> result = get_context().is_polling ? poll_register() : access_registers();
    has_failed_ = !result;
    return result;
  }

  void close_files() override {
    for (auto& [file_index, file] : files_) {
      // The failed call may have consumed the only report of a loss.
      has_failed_ = has_failed_ || !sync_stores(file);
      record_pending_events(file, /*is_confirmed=*/false);
    }
    files_.clear();
    ChildClient::close_files();
  }

  Result<> read_final_state() override {
    for (uint64_t object = 0; object < get_register_count(); ++object) {
      MappedFile& file = *TRY(get_mapped_file(object));
      TRY(read_register(file, object, /*uses_mapping=*/false));
    }
    return {};
  }

 private:
  static constexpr uint64_t kRegisterStride = 1360;
  static constexpr size_t kMappingSize = kMappedRegistersPerFile * kRegisterStride;
  static constexpr uint64_t kProbeObject = UINT32_MAX;
  static constexpr Duration kMaxProbeInterval = 1s;  // Less than any pause that ends a lease.
  static constexpr int kAccessesPerStep = 3;
  static constexpr double kMappedAccessProbability = 0.7;
  static constexpr double kSyncProbability = 0.2;

  struct MappedFile {
    int descriptor = -1;
    bool is_writable = false;
    bool is_shared = true;      // Without MAP_SHARED in the kernel, the mapping serves only loads.
    uint64_t* words = nullptr;  // An address in the child.
    // The stores since the last msync, and the reads of this node that saw them.
    std::vector<HistoryEvent> pending_events;
  };

  [[nodiscard]] uint64_t get_register_count() const {
    return get_shared_file_count() * kMappedRegistersPerFile;
  }

  static off_t get_offset(uint64_t object) {
    return static_cast<off_t>(object % kMappedRegistersPerFile * kRegisterStride);
  }

  static uint64_t* get_address(const MappedFile& file, uint64_t object) {
    return file.words + (get_offset(object) / sizeof(uint64_t));
  }

  Result<uint64_t*> map_file(MappedFile& file) {
    const int protection = PROT_READ | (file.is_writable && file.is_shared ? PROT_WRITE : 0);
    const int flags = file.is_shared ? MAP_SHARED : MAP_PRIVATE;
    const Result<int64_t> address = get_child().invoke_call(
        "mmap",
        [protection, flags, descriptor = file.descriptor] {
          return std::bit_cast<int64_t>(
              ::mmap(nullptr, kMappingSize, protection, flags, descriptor, 0));
        },
        /*expected_error=*/ENODEV);
    if (!address && address.error().code == ENODEV && std::exchange(file.is_shared, false)) {
      return map_file(file);
    }
    return std::bit_cast<uint64_t*>(TRY(address));
  }

  Result<MappedFile*> get_mapped_file(uint64_t object) {
    const uint64_t file_index = object / kMappedRegistersPerFile;
    if (!files_.contains(file_index)) {
      MappedFile file{.is_writable = (file_index + get_context().node) % 3 != 0};
      file.descriptor = TRY(get_child_descriptor(file_index, file.is_writable ? O_RDWR : O_RDONLY));
      file.words =
          TRY(record_call({.action = HistoryAction::kOtherIo}, [&] { return map_file(file); }));
      files_.emplace(file_index, file);
    }
    return &files_.at(file_index);
  }

  // No daemon can drop the pages of a node whose processes are all stopped or killed. close()
  // blocks or fails on such a node, so that it loads nothing, but it needs no lease. After a pause,
  // the read also waits for the lease, and so for the drop of the pages.
  Result<> probe_daemon() {
    BenchFile& file = *TRY(get_file(kProbeObject, O_RDONLY));
    TRY(record_call({.action = HistoryAction::kOtherIo}, [&] {
      return file.invoke_call("close", [](int descriptor) { return ::close(::dup(descriptor)); });
    }));
    if (read_bench_clock() - probe_time_ > kMaxProbeInterval) {
      TRY(record_call({.action = HistoryAction::kOtherIo},
                      [&] { return file.read_at(0, get_context().buffer.first(1)); }));
    }
    probe_time_ = read_bench_clock();
    return {};
  }

  // Only loads, so it continues while its node is cut off. The node maps this file read-only.
  Result<> poll_register() {
    const uint64_t object = (3 - (get_context().node % 3)) * kMappedRegistersPerFile;
    MappedFile& file = *TRY(get_mapped_file(object));
    TRY(probe_daemon());
    return read_register(file, object, /*uses_mapping=*/true);
  }

  Result<> access_registers() {
    const uint64_t first_object =
        get_random().generate_below(get_shared_file_count()) * kMappedRegistersPerFile;
    MappedFile& file = *TRY(get_mapped_file(first_object));
    for (int index = 0; index < kAccessesPerStep; ++index) {
      TRY(probe_daemon());
      const uint64_t object = first_object + get_random().generate_below(kMappedRegistersPerFile);
      const bool uses_mapping = get_random().generate_bool(kMappedAccessProbability);
      if (file.is_writable && get_random().generate_bool(kHistoryWriteProbability)) {
        TRY(write_register(file, object, uses_mapping && file.is_shared));
      } else {
        TRY(read_register(file, object, uses_mapping));
      }
    }
    return get_random().generate_bool(kSyncProbability) ? sync_stores(file) : Result<>();
  }

  Result<> write_register(MappedFile& file, uint64_t object, bool uses_mapping) {
    const uint64_t value = generate_value();
    const HistoryEvent write{.action = HistoryAction::kWrite,
                             .object = object,
                             .value = value,
                             .argument = uses_mapping ? kMappedAccess : 0};
    if (!uses_mapping) {
      TRY(record_call(write, [&] {
        return get_child().invoke_call("write", [object, value, descriptor = file.descriptor] {
          return ::pwrite(descriptor, &value, sizeof(value), get_offset(object));
        });
      }));
      return {};
    }
    file.pending_events.push_back(TRY(measure_call(write, [&] {
      return get_child().invoke_call("store", [value, address = get_address(file, object)] {
        std::atomic_ref(*address).store(value);
        return 0;
      });
    })));
    return {};
  }

  Result<> read_register(MappedFile& file, uint64_t object, bool uses_mapping) {
    uint64_t* const address = uses_mapping ? get_address(file, object) : nullptr;
    const auto read_word = [object, address, descriptor = file.descriptor]() -> int64_t {
      uint64_t word = 0;
      if (address != nullptr) {
        word = std::atomic_ref(*address).load();
      } else if (::pread(descriptor, &word, sizeof(word), get_offset(object)) < 0) {
        return -1;
      }
      return static_cast<int64_t>(std::min<uint64_t>(word, INT64_MAX));
    };
    uint64_t value = 0;
    HistoryEvent read = TRY(measure_call({.action = HistoryAction::kRead,
                                          .object = object,
                                          .argument = uses_mapping ? kMappedAccess : 0},
                                         [&]() -> Result<> {
                                           value = TRY(get_child().invoke_call(
                                               uses_mapping ? "load" : "read", read_word));
                                           return {};
                                         }));
    read.value = value;
    if (std::ranges::count(file.pending_events, value, &HistoryEvent::value) > 0) {
      file.pending_events.push_back(read);
    } else {
      get_context().recorder.add_event(read);
    }
    return {};
  }

  Result<> sync_stores(MappedFile& file) {
    if (file.pending_events.empty()) {
      return {};
    }
    const HistoryEvent& last = file.pending_events.back();
    TRY(record_call(
        {.action = HistoryAction::kSync, .object = last.object, .value = last.value}, [&] {
          return get_child().invoke_call(
              "msync", [words = file.words] { return ::msync(words, kMappingSize, MS_SYNC); });
        }));
    record_pending_events(file, /*is_confirmed=*/true);
    return {};
  }

  void record_pending_events(MappedFile& file, bool is_confirmed) {
    for (const HistoryEvent& event : std::exchange(file.pending_events, {})) {
      if (is_confirmed || event.action == HistoryAction::kWrite) {
        record_revocable_event(event, is_confirmed);
      }
    }
  }

  std::map<uint64_t, MappedFile> files_;
  TimePoint probe_time_;
  bool has_failed_ = false;  // In the last step.
};

}  // namespace

std::unique_ptr<HistoryClient> make_mapping_client(const HistoryClientContext& context) {
  return std::make_unique<MappingClient>(context);
}

}  // namespace rollfs
