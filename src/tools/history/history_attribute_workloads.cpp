// The workloads for times and permissions, whose values do not identify the call that set them.
#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>

#include "base/scope_exit.h"
#include "tools/history/history_workload_factories.h"

namespace rollfs {
namespace {

class AttributeClient : public HistoryClient {
 public:
  using HistoryClient::HistoryClient;

  Result<> run_step() override {
    const uint64_t object = get_random().generate_below(get_shared_file_count());
    return get_random().generate_bool(kChangeProbability) ? change_object(object)
                                                          : observe_object(object);
  }

  Result<> read_final_state() override {
    for (uint64_t object = 0; object < get_shared_file_count(); ++object) {
      TRY(observe_object(object));
    }
    return {};
  }

 protected:
  virtual Result<> change_object(uint64_t object) = 0;
  virtual Result<> observe_object(uint64_t object) = 0;

  // Runs `function` on the descriptor of `file`. A crash may undo the change until the next fsync.
  template <typename Function>
  Result<> record_change(BenchFile& file, uint64_t object, uint64_t value, std::string_view name,
                         Function function, uint64_t argument = 0) {
    const HistoryEvent change = TRY(measure_call(
        {.action = HistoryAction::kWrite, .object = object, .value = value, .argument = argument},
        [&] { return file.invoke_call(name, function); }));
    const Result<> result = record_call({.action = HistoryAction::kSync, .object = object},
                                        [&] { return file.sync(); });
    record_revocable_event(change, /*is_confirmed=*/result.has_value());
    return result;
  }

 private:
  // Leaves intervals in which no node changes an object.
  static constexpr double kChangeProbability = 0.15;
};

// All nodes change files (even objects) and directories (odd objects), and read their modification
// times and link counts by name and by descriptor.
class TimeClient : public AttributeClient {
 public:
  using AttributeClient::AttributeClient;

  Result<> create_files() override {
    for (uint64_t object = 0; object < get_shared_file_count(); ++object) {
      TRY(record_call({.action = HistoryAction::kWrite, .object = object}, [&]() -> Result<> {
        if (is_directory(object)) {
          TRY(get_context().mount.create_directory(get_path(object)));
        }
        return TRY(get_file(object, is_directory(object) ? O_RDONLY : kHistoryCreateFlags))->sync();
      }));
    }
    const uint64_t object = get_busy_directory();
    return record_call({.action = HistoryAction::kWrite, .object = object}, [&]() -> Result<> {
      TRY(get_context().mount.create_directory(get_path(object)));
      return TRY(get_object_file(object))->sync();
    });
  }

  Result<> read_final_state() override {
    TRY(AttributeClient::read_final_state());
    return observe_object(get_busy_directory());
  }

  void close_files() override {
    HistoryClient::close_files();
    entries_.clear();
  }

 protected:
  [[nodiscard]] uint64_t get_busy_directory() const { return get_shared_file_count() | 1U; }

  Result<> change_object(uint64_t object) override {
    BenchFile& file = *TRY(get_object_file(object));
    return is_directory(object) ? change_directory(file, object) : change_file(file, object);
  }

  Result<> observe_object(uint64_t object) override {
    BenchFile& file = *TRY(get_object_file(object));
    const bool uses_name = get_random().generate_bool(0.5);
    struct stat attributes{};
    TRY(record_call(
        {.action = HistoryAction::kTimeStatus, .object = object},
        [&] {
          return file.invoke_call("stat", [&](int descriptor) {
            return uses_name ? ::stat(file.get_full_path().c_str(), &attributes)
                             : ::fstat(descriptor, &attributes);
          });
        },
        [&](HistoryEvent& event, const auto&) {
          event.value = get_modification_ns(attributes);
          event.argument = attributes.st_nlink;
        }));
    return {};
  }

 private:
  // The changes that one entry goes through.
  enum class Step : uint8_t { kCreate, kRename, kUnlink, kCreateDirectory, kRemoveDirectory };
  static constexpr uint64_t kStepCount = 5;

  struct Entry {
    std::string name;
    uint64_t change_count = 0;
  };

  static bool is_directory(uint64_t object) { return object % 2 == 1; }

  Result<BenchFile*> get_object_file(uint64_t object) {
    return get_file(object, is_directory(object) ? O_RDONLY : O_RDWR);
  }

  Result<> change_file(BenchFile& file, uint64_t object) {
    const uint64_t value = generate_value();
    const uint64_t kind = get_random().generate_below(3);
    return record_change(file, object, value, "change", [&](int descriptor) -> int64_t {
      if (kind == 0) {
        return ::pwrite(descriptor, &value, sizeof(value), 0);
      }
      return kind == 1 ? ::futimens(descriptor, nullptr)
                       : ::ftruncate(descriptor, static_cast<off_t>(value % kMiB));
    });
  }

  Result<> change_directory(BenchFile& directory, uint64_t object) {
    const uint64_t value = generate_value();
    Entry& entry = entries_[object];
    const auto step = static_cast<Step>(entry.change_count++ % kStepCount);
    const std::string old_name = entry.name;
    if (step != Step::kUnlink && step != Step::kRemoveDirectory) {
      entry.name = std::to_string(value);
    }
    const char* const name = entry.name.c_str();
    const auto change_entry = [&](int descriptor) {
      switch (step) {
        case Step::kCreate:
          return FileDescriptor(::openat(descriptor, name, O_WRONLY | O_CREAT | O_CLOEXEC, 0644))
              .get();
        case Step::kRename:
          return ::renameat(descriptor, old_name.c_str(), descriptor, name);
        case Step::kCreateDirectory:
          return ::mkdirat(descriptor, name, 0755);
        default:
          return ::unlinkat(descriptor, name, step == Step::kUnlink ? 0 : AT_REMOVEDIR);
      }
    };
    const uint64_t removal = step == Step::kRemoveDirectory ? kRemovedSubdirectory : 0;
    return record_change(directory, object, value, "change", change_entry,
                         step == Step::kCreateDirectory ? kAddedSubdirectory : removal);
  }

  std::map<uint64_t, Entry> entries_;
};

// Spends every step on one further directory, which a filesystem may treat differently for its rate
// of changes.
class BusyDirectoryClient : public TimeClient {
 public:
  using TimeClient::TimeClient;

  Result<> run_step() override {
    return get_random().generate_bool(0.5) ? change_object(get_busy_directory())
                                           : observe_object(get_busy_directory());
  }
};

// All nodes grant and revoke the write permission of files, which an unprivileged user then opens.
class PermissionClient : public AttributeClient {
 public:
  using AttributeClient::AttributeClient;

  Result<> create_files() override {
    // The umask may exclude the unprivileged user.
    BenchFile directory = TRY(open_directory());
    TRY(directory.invoke_call("chmod", [](int descriptor) { return ::fchmod(descriptor, 0755); }));
    TRY(directory.sync());
    for (uint64_t object = 0; object < get_shared_file_count(); ++object) {
      TRY(get_file(object, kHistoryCreateFlags));
      TRY(change_object(object));
    }
    return {};
  }

  void close_files() override {
    HistoryClient::close_files();
    directory_.reset();
  }

 protected:
  Result<> change_object(uint64_t object) override {
    const bool is_permitted = get_random().generate_bool(0.5);
    return record_change(
        *TRY(get_file(object, O_RDONLY)), object, is_permitted ? 1 : 0, "chmod",
        [&](int descriptor) { return ::fchmod(descriptor, is_permitted ? 0666 : 0444); });
  }

  // The path starts at an open directory, since the user may not search the mountpoint's parents.
  Result<> observe_object(uint64_t object) override {
    if (!directory_) {
      directory_ = TRY(open_directory());
    }
    // The filesystem user ID belongs to this thread. Only root can change it.
    const auto previous_user = static_cast<uid_t>(::setfsuid(kUnprivilegedUser));
    const ScopeExit restore_user([&] { ::setfsuid(previous_user); });
    if (::setfsuid(kUnprivilegedUser) == 0) {
      return {};  // The user namespace maps only root.
    }
    const std::string name = std::to_string(object);
    FileDescriptor file;
    TRY(record_call(
        {.action = HistoryAction::kAccess, .object = object},
        [&] {
          return directory_->invoke_call("open", [&](int directory) {
            file = FileDescriptor(::openat(directory, name.c_str(), O_WRONLY | O_CLOEXEC));
            return file.is_valid() || errno == EACCES ? 0 : -1;
          });
        },
        [&](HistoryEvent& event, const auto&) { event.value = file.is_valid() ? 1 : 0; }));
    return {};
  }

 private:
  static constexpr uid_t kUnprivilegedUser = 65534;

  Result<BenchFile> open_directory() { return open_file("data/permission", O_RDONLY); }

  std::optional<BenchFile> directory_;
};

// Keeps truncating one file of kPermission. The kernel discards the attributes, and so the
// permissions, that arrive during a truncation.
class TruncatingClient : public PermissionClient {
 public:
  using PermissionClient::PermissionClient;

  Result<> run_step() override {
    if (::geteuid() != 0) {
      return {};  // Only root can open the file whatever its mode.
    }
    BenchFile& file = *TRY(get_file(get_context().node % get_shared_file_count(), O_WRONLY));
    const auto size = static_cast<off_t>(get_random().generate_below(kMiB));
    TRY(record_call({.action = HistoryAction::kOtherIo}, [&] {
      return file.invoke_call("ftruncate",
                              [&](int descriptor) { return ::ftruncate(descriptor, size); });
    }));
    return {};
  }
};

}  // namespace

std::unique_ptr<HistoryClient> make_time_client(const HistoryClientContext& context) {
  return context.is_polling ? std::make_unique<BusyDirectoryClient>(context)
                            : std::make_unique<TimeClient>(context);
}

std::unique_ptr<HistoryClient> make_permission_client(const HistoryClientContext& context) {
  return context.is_polling ? std::make_unique<TruncatingClient>(context)
                            : std::make_unique<PermissionClient>(context);
}

}  // namespace rollfs
