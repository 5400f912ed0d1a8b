#include <sys/file.h>

#include "tools/history/history_child.h"
#include "tools/history/history_workload_factories.h"

namespace rollfs {
namespace {

// Nodes take shared and exclusive locks without blocking, by flock on some files and by fcntl on
// the others. In kLock, a read through the descriptor shows that the node has not lost the lock. In
// kBarrier, a write to another file does, since a process that has lost a lock may change nothing.
class FileLockClient : public ChildClient {
 public:
  using ChildClient::ChildClient;

  Result<> create_files() override {
    for (uint64_t object = 0; object < kFileCount; ++object) {
      BenchFile& file = *TRY(get_file(object, kHistoryCreateFlags));
      TRY(write_value(file, object, kInitialValue, 0, kFileSize));
    }
    return {};
  }

  Result<> run_step() override {
    if (!held_) {
      TRY(acquire_lock(get_random().generate_below(kFileCount), get_random().generate_bool(0.5)));
      return {};
    }
    TRY(confirm_lock());
    if (get_random().generate_bool(kReleaseProbability)) {
      const uint64_t object = held_->object;
      record_held_lock();
      TRY(record_call({.action = HistoryAction::kOtherIo},
                      [&] { return set_lock(object, F_UNLCK); }));
    }
    return {};
  }

  void close_files() override {
    record_held_lock();
    ChildClient::close_files();
  }

  // Fails while the lock of a closed descriptor or of a dead node remains.
  Result<> read_final_state() override {
    for (uint64_t object = 0; object < kFileCount; ++object) {
      if (!TRY(acquire_lock(object, /*is_exclusive=*/true))) {
        return make_error(EWOULDBLOCK, "{} is locked after every client has closed it",
                          get_path(object));
      }
      close_files();
    }
    return {};
  }

 private:
  static constexpr uint64_t kFileCount = 4;
  static constexpr size_t kFileSize = 100;
  static constexpr double kReleaseProbability = 0.2;

  // Returns false after a conflict. `type` is F_RDLCK, F_WRLCK or F_UNLCK.
  Result<bool> set_lock(uint64_t object, int16_t type) {
    return TRY(get_child().invoke_call("lock", [object, type, descriptor = descriptor_] {
             const struct flock range{.l_type = type, .l_whence = SEEK_SET};
             const int operation = type == F_WRLCK ? LOCK_EX : LOCK_SH;
             const int status =
                 object % 2 == 0
                     ? ::fcntl(descriptor, F_OFD_SETLK, &range)
                     : ::flock(descriptor, (type == F_UNLCK ? LOCK_UN : operation) | LOCK_NB);
             if (status == 0) {
               return 1;
             }
             return errno == EWOULDBLOCK ? 0 : -1;
           })) == 1;
  }

  Result<bool> acquire_lock(uint64_t object, bool is_exclusive) {
    descriptor_ = TRY(get_child_descriptor(object, O_RDWR));
    return record_call(
        {.action = HistoryAction::kOtherIo, .object = object},
        [&] { return set_lock(object, is_exclusive ? F_WRLCK : F_RDLCK); },
        [&](const HistoryEvent& call, const Result<bool>& is_acquired) {
          if (*is_acquired) {
            held_ = call;
            held_->action =
                is_exclusive ? HistoryAction::kExclusiveLock : HistoryAction::kSharedLock;
            held_->start_time = call.end_time;
          }
        });
  }

  Result<> confirm_lock() {
    const bool is_writing = get_context().workload == HistoryWorkload::kBarrier;
    const int descriptor =
        is_writing ? TRY(get_child_descriptor(kFileCount + get_context().node, O_WRONLY | O_CREAT))
                   : descriptor_;
    TRY(record_call(
        {.action = HistoryAction::kOtherIo},
        [&] {
          return get_child().invoke_call(is_writing ? "write" : "read", [=] {
            std::array<char, kFileSize> data{};
            return is_writing ? ::pwrite(descriptor, data.data(), data.size(), 0)
                              : ::pread(descriptor, data.data(), data.size(), 0);
          });
        },
        [&](const HistoryEvent& call, const auto&) { held_->end_time = call.start_time; }));
    return {};
  }

  // A lock that no call has confirmed may have been lost before its call returned.
  void record_held_lock() {
    const std::optional<HistoryEvent> held = std::exchange(held_, std::nullopt);
    if (held && held->end_time > held->start_time) {
      get_context().recorder.add_event(*held);
    }
  }

  int descriptor_ = -1;  // Valid while `held_` is set.
  std::optional<HistoryEvent> held_;
};

}  // namespace

std::unique_ptr<HistoryClient> make_file_lock_client(const HistoryClientContext& context) {
  return std::make_unique<FileLockClient>(context);
}

}  // namespace rollfs
