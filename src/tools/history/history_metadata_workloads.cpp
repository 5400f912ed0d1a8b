// The workloads that observe names and sizes instead of data.
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "tools/history/history_workload_factories.h"

namespace rollfs {
namespace {

// Each directory is a counter that its owner raises by adding or removing one name. The changes are
// rare and the polling clients make many lookups before each, so that a filesystem which caches
// the entries of stable directories has them cached when the change arrives.
class NameClient : public HistoryClient {
 public:
  explicit NameClient(const HistoryClientContext& context) : HistoryClient(context) {
    directories_.fill({.change_time = read_bench_clock()});
  }

  Result<> create_files() override {
    BenchMount& mount = get_context().mount;
    for (uint64_t object = 0; object < kDirectoryCount; ++object) {
      TRY(mount.create_directory(get_path(object)));
      for (uint64_t count = 1; count <= kMaxCount; ++count) {
        const std::string path = get_entry_path(object, count);
        if (get_change(object) == Change::kRenameDirectory) {
          TRY(mount.create_directory(path));
        } else if (removes_names(object)) {
          TRY(open_file(path, kHistoryCreateFlags));
        }
      }
      TRY(record_call(make_write(object, 0), [&] { return sync_directory(object); }));
    }
    return {};
  }

  Result<> run_step() override {
    const HistoryClientContext& context = get_context();
    const uint64_t random_object = get_random().generate_below(kDirectoryCount);
    for (uint64_t object = 0; object < kDirectoryCount; ++object) {
      const bool is_owner = get_owner(object) == context.node;
      // A node can see its own change before a crash undoes it, so it does not poll that.
      if (context.is_polling && !is_owner && is_change_due(object, kPollingLead)) {
        TRY(make_directory_hot(object));
        TRY(read_count(object));
      } else if (!context.is_polling && is_owner && is_change_due(object, 0s)) {
        TRY(raise_count(object));
      } else if (object == random_object && !(context.is_polling && is_owner)) {
        TRY(read_count(object));
      }
    }
    return {};
  }

  void close_files() override { root_.reset(); }

  Result<> read_final_state() override {
    for (uint64_t object = 0; object < kDirectoryCount; ++object) {
      TRY(read_count(object));
    }
    return {};
  }

 private:
  enum class Change : uint8_t {
    kCreate,
    kCreateAndList,  // Observed with readdir instead of a lookup.
    kRenameIn,
    kRenameFile,
    kRenameDirectory,
    kUnlink,
  };
  static constexpr uint64_t kChangeKindCount = 6;
  static constexpr uint64_t kDirectoryCount = 8 * kChangeKindCount;
  static constexpr uint64_t kMaxCount = 8;
  static constexpr Duration kPollingLead = 2s;
  static constexpr int kHotLookupsPerSecond = 130;

  struct Directory {
    uint64_t count = 0;  // As last read.
    uint64_t written_count = 0;
    TimePoint change_time;
    TimePoint next_lookup_time;
  };

  static Change get_change(uint64_t object) {
    return static_cast<Change>(object % kChangeKindCount);
  }

  static bool removes_names(uint64_t object) { return get_change(object) >= Change::kRenameFile; }

  [[nodiscard]] uint32_t get_owner(uint64_t object) const {
    return (object + (object / kChangeKindCount)) % get_context().node_count;
  }

  [[nodiscard]] std::string get_entry_path(uint64_t object, uint64_t count) const {
    return fmt::format("{}/{}", get_path(object), count);
  }

  [[nodiscard]] HistoryEvent make_write(uint64_t object, uint64_t count) const {
    return {.action = HistoryAction::kWrite,
            .object = object,
            .value = make_history_value(get_owner(object), count)};
  }

  // The interval doubles with each change, and differs between the directories.
  [[nodiscard]] bool is_change_due(uint64_t object, Duration lead) const {
    const Directory& directory = directories_.at(object);
    const Duration interval = get_context().name_change_interval;
    return directory.count < kMaxCount &&
           read_bench_clock() + lead - directory.change_time >=
               (interval * (1U << directory.count)) + (2 * interval * object / kDirectoryCount);
  }

  // Paths start at an open directory. ENOENT is then an answer of the filesystem, and never of the
  // directory that a vanished mount leaves.
  Result<bool> look_up_path(const std::string& path) {
    return TRY(root_->invoke_call("stat", [&](int root) {
             struct stat attributes{};
             if (::fstatat(root, path.c_str(), &attributes, 0) == 0) {
               return 1;
             }
             return errno == ENOENT ? 0 : -1;
           })) == 1;
  }

  Result<bool> find_listed_name(const std::string& directory_path, const std::string& name) {
    return TRY(root_->invoke_call("readdir", [&](int root) {
             dirent** entries = nullptr;
             const int count =
                 ::scandirat(root, directory_path.c_str(), &entries, nullptr, nullptr);
             bool is_found = false;
             // NOLINTBEGIN(*-no-malloc,*-owning-memory): scandirat() allocates with malloc().
             for (dirent* entry : std::span(entries, std::max(count, 0))) {
               is_found |= name == &entry->d_name[0];
               ::free(entry);
             }
             ::free(static_cast<void*>(entries));
             // NOLINTEND(*-no-malloc,*-owning-memory)
             return count < 0 ? -1 : static_cast<int>(is_found);
           })) == 1;
  }

  Result<bool> has_reached_count(uint64_t object, uint64_t count) {
    if (count == 0 || count > kMaxCount) {
      return count == 0;
    }
    if (get_change(object) == Change::kCreateAndList) {
      return find_listed_name(get_path(object), std::to_string(count));
    }
    return TRY(look_up_path(get_entry_path(object, count))) != removes_names(object);
  }

  Result<> open_root() {
    if (!root_) {
      root_ = TRY(open_file("", O_RDONLY | O_DIRECTORY));
    }
    return {};
  }

  Result<> make_directory_hot(uint64_t object) {
    Directory& directory = directories_.at(object);
    if (read_bench_clock() < directory.next_lookup_time) {
      return {};
    }
    directory.next_lookup_time = read_bench_clock() + 1010ms;
    TRY(open_root());
    const std::string path = get_path(object) + "/absent";
    for (int index = 0; index < kHotLookupsPerSecond; ++index) {
      TRY(record_failure([&] { return look_up_path(path); }));
    }
    return {};
  }

  // As record_call(), but a fast and successful call leaves no event.
  template <typename Function>
  Result<> record_failure(Function function) {
    HistoryRecorder& recorder = get_context().recorder;
    const WallTime start_time = recorder.read_clock();
    const auto result = function();
    if (!result || recorder.read_clock() - start_time > 100ms) {
      recorder.add_event({.node = get_context().node,
                          .workload = get_context().workload,
                          .action = HistoryAction::kOtherIo,
                          .error_code = static_cast<uint16_t>(result ? 0 : result.error().code),
                          .start_time = start_time,
                          .end_time = recorder.read_clock()});
    }
    TRY(result);
    return {};
  }

  // Each lookup is a call of its own, since each can stall. The last two bound the count.
  Result<> read_count(uint64_t object) {
    TRY(open_root());
    Directory& directory = directories_.at(object);
    while (true) {
      bool is_reached = false;
      TRY(record_failure([&]() -> Result<> {
        is_reached = TRY(has_reached_count(object, directory.count));
        return {};
      }));
      if (!is_reached) {
        --directory.count;
        continue;
      }
      HistoryEvent read = make_write(object, directory.count);
      read.action = HistoryAction::kOtherIo;
      if (!TRY(record_call(
              read, [&] { return has_reached_count(object, directory.count + 1); },
              [](HistoryEvent& event, const Result<bool>& is_outdated) {
                event.action = *is_outdated ? event.action : HistoryAction::kRead;
              }))) {
        return {};
      }
      ++directory.count;
      directory.change_time = read_bench_clock();
    }
  }

  Result<> sync_directory(uint64_t object) {
    return TRY(get_context().mount.open_file(get_path(object), O_RDONLY | O_DIRECTORY)).sync();
  }

  // Makes a change that is durable when this returns.
  Result<> change_name(uint64_t object, uint64_t count) {
    BenchMount& mount = get_context().mount;
    const std::string path = get_entry_path(object, count);
    const auto create_file = [&](const std::string& file_path) -> Result<> {
      return TRY(mount.open_file(file_path, O_WRONLY | O_CREAT)).write_at(0, as_bytes(path));
    };
    switch (get_change(object)) {
      case Change::kCreate:
      case Change::kCreateAndList:
        return create_file(path);
      case Change::kRenameIn: {
        const std::string source_path = fmt::format("data/name.{}.{}", object, count);
        TRY(create_file(source_path));
        return mount.rename_file(source_path, path);
      }
      case Change::kUnlink: {
        BenchFile directory = TRY(mount.open_file(get_path(object), O_RDONLY | O_DIRECTORY));
        TRY(mount.unlink_file(path));
        return directory.sync();
      }
      default:
        return mount.rename_file(path, path + ".renamed");
    }
  }

  Result<> raise_count(uint64_t object) {
    TRY(read_count(object));
    if (!is_change_due(object, 0s)) {
      return {};
    }
    Directory& directory = directories_.at(object);
    const uint64_t count = directory.count + 1;
    HistoryEvent event = make_write(object, count);
    // A failed write may take effect at any later time, so it stands for its repetitions too.
    if (std::exchange(directory.written_count, count) >= count) {
      event.action = HistoryAction::kOtherIo;
    }
    TRY(record_call(event, [&] { return change_name(object, count); }));
    return read_count(object);
  }

  std::array<Directory, kDirectoryCount> directories_;
  std::optional<BenchFile> root_;
};

// The size of each sparse file is a register, which all nodes set with ftruncate and read with stat
// or fstat.
class SizeClient : public HistoryClient {
 public:
  using HistoryClient::HistoryClient;

  Result<> create_files() override {
    for (uint64_t object = 0; object < get_shared_file_count(); ++object) {
      TRY(write_size(object, kInitialValue, kHistoryCreateFlags));
    }
    return {};
  }

  Result<> run_step() override {
    if (get_context().is_polling) {
      return read_size(get_context().node % get_shared_file_count());
    }
    const uint64_t object = get_random().generate_below(get_shared_file_count());
    return get_random().generate_bool(kHistoryWriteProbability)
               ? write_size(object, generate_value(), O_RDWR)
               : read_size(object);
  }

  Result<> read_final_state() override {
    for (uint64_t object = 0; object < get_shared_file_count(); ++object) {
      TRY(read_size(object));
    }
    return {};
  }

 private:
  Result<> write_size(uint64_t object, uint64_t value, int flags) {
    const uint32_t writer = get_writer_node(value);
    const auto size = static_cast<off_t>(
        ((value - make_history_value(writer, 0)) * get_context().node_count) + writer);
    BenchFile& file = *TRY(get_file(object, flags));
    TRY(record_call({.action = HistoryAction::kWrite, .object = object, .value = value}, [&] {
      return file.invoke_call("ftruncate",
                              [&](int descriptor) { return ::ftruncate(descriptor, size); });
    }));
    return sync_value_randomly(file, object, value);
  }

  Result<uint64_t> get_size_by_name(uint64_t object) {
    BenchMount& mount = get_context().mount;
    const std::string path = mount.get_full_path(get_path(object));
    struct stat attributes{};
    TRY(mount.invoke_call("stat", path, [&] { return ::stat(path.c_str(), &attributes); }));
    return static_cast<uint64_t>(attributes.st_size);
  }

  Result<> read_size(uint64_t object) {
    const HistoryClientContext& context = get_context();
    BenchFile& file = *TRY(get_file(object, O_RDWR));
    const bool uses_name = get_random().generate_bool(0.5);
    TRY(record_call(
        {.action = HistoryAction::kRead, .object = object},
        [&] { return uses_name ? get_size_by_name(object) : file.get_size(); },
        [&](HistoryEvent& event, const Result<uint64_t>& size) {
          event.value = make_history_value(*size % context.node_count, *size / context.node_count);
        }));
    return {};
  }
};

}  // namespace

std::unique_ptr<HistoryClient> make_name_client(const HistoryClientContext& context) {
  return std::make_unique<NameClient>(context);
}

std::unique_ptr<HistoryClient> make_size_client(const HistoryClientContext& context) {
  return std::make_unique<SizeClient>(context);
}

}  // namespace rollfs
