// The workload of a directory with `durability=close`.
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <deque>

#include "base/parse.h"
#include "tools/history/history_workload_factories.h"

namespace rollfs {
namespace {

// Each node writes one new file per period, in bursts that append registers and overwrite recent
// ones. Other nodes read it now and then. A register beyond the end has kInitialValue. Nobody
// accepts a loss, so a write that has returned must be visible or give kLostRead.
class DeferralClient : public HistoryClient {
 public:
  using HistoryClient::HistoryClient;

  Result<> create_files() override {
    constexpr std::string_view kValue = "close";
    BenchMount& mount = get_context().mount;
    const std::string path = mount.get_full_path(get_directory());
    const auto set_attribute = [&] {
      return ::setxattr(path.c_str(), "user.rollfs.durability", kValue.data(), kValue.size(), 0);
    };
    const Result<int64_t> result = mount.invoke_call("setxattr", path, set_attribute, EOPNOTSUPP);
    return result || result.error().code == EOPNOTSUPP ? Result<>() : Failure(result.error());
  }

  Result<> run_step() override {
    const uint64_t period = get_context().recorder.read_clock().time_since_epoch() / kFilePeriod;
    if (get_random().generate_bool(0.1)) {
      return read_file(make_file_number(period - get_random().generate_below(kKeptFileCount),
                                        get_random().generate_below(get_context().node_count)));
    }
    const uint64_t file_number = make_file_number(period, get_context().node);
    if (own_files_.empty() || own_files_.back() != file_number) {
      TRY(close_own_file());
      TRY(remove_old_files());
      TRY(create_own_file(file_number));
    }
    if (!file_) {
      return {};
    }
    for (uint64_t count = 1 + get_random().generate_below(6); count > 0; --count) {
      TRY(write_register());
    }
    return get_random().generate_bool(0.05) ? record_call(make_covering_event(HistoryAction::kSync),
                                                          [&] { return file_->sync(); })
                                            : Result<>();
  }

  void close_files() override { std::ignore = close_own_file(); }

  Result<> read_final_state() override {
    const std::vector<std::string> paths = TRY(get_context().mount.list_files(get_directory()));
    for (const std::string& path : paths) {
      TRY(read_file(parse_integer<uint64_t>(path.substr(path.rfind('/') + 1)).value_or(0)));
    }
    return {};
  }

 private:
  static constexpr Duration kFilePeriod = 2s;
  static constexpr size_t kKeptFileCount = 4;
  static constexpr size_t kRegisterSize = 3000;

  static uint64_t make_file_number(uint64_t period, uint64_t node) {
    return (period * kMaximumHistoryNodeCount) + node;
  }
  static uint64_t make_object(uint64_t file_number, uint64_t index) {
    return (file_number * kDeferredRegistersPerFile) + index;
  }

  [[nodiscard]] std::string get_directory() const {
    return fmt::format("data/{}", get_name(get_context().workload));
  }

  // Names the last register.
  [[nodiscard]] HistoryEvent make_covering_event(HistoryAction action) const {
    return values_.empty()
               ? HistoryEvent{.action = action}
               : HistoryEvent{.action = action,
                              .object = make_object(own_files_.back(), values_.size() - 1),
                              .value = values_.back()};
  }

  Result<> create_own_file(uint64_t file_number) {
    for (uint64_t index = 0; index < kDeferredRegistersPerFile; ++index) {
      TRY(record_call({.action = HistoryAction::kWrite,
                       .object = make_object(file_number, index),
                       .value = kInitialValue},
                      [] { return Result<>(); }));
    }
    own_files_.push_back(file_number);
    values_.clear();
    file_ = TRY(open_file(get_path(file_number), kHistoryCreateFlags));
    return {};
  }

  Result<> close_own_file() {
    std::optional<BenchFile> file = std::exchange(file_, std::nullopt);
    return file ? record_call(make_covering_event(HistoryAction::kClose),
                              [&] { return file->close(); })
                : Result<>();
  }

  Result<> remove_old_files() {
    for (; own_files_.size() > kKeptFileCount; own_files_.pop_front()) {
      TRY(read_file(own_files_.front()));
      TRY(record_call({.action = HistoryAction::kUnlink}, [&] {
        const Result<> result =
            get_context().mount.unlink_file(get_path(own_files_.front()), ENOENT);
        return !result && result.error().code == ENOENT ? Result<>() : result;
      }));
    }
    return {};
  }

  Result<> write_register() {
    if (values_.empty() ||
        (values_.size() < kDeferredRegistersPerFile && get_random().generate_bool(0.4))) {
      values_.emplace_back();
    }
    const size_t distance =
        values_.back() == 0 ? 0 : get_random().generate_below(std::min<size_t>(values_.size(), 3));
    const size_t index = values_.size() - 1 - distance;
    values_[index] = generate_value();
    return write_value(*file_, make_object(own_files_.back(), index), values_[index],
                       index * kRegisterSize, kRegisterSize);
  }

  // Such a file shows size 1, or 0 while it is open. Any other has a whole register.
  bool is_empty_after_loss(uint64_t file_number) {
    struct stat attributes{};
    return ::stat(get_context().mount.get_full_path(get_path(file_number)).c_str(), &attributes) ==
               0 &&
           attributes.st_size <= 1;
  }

  Result<> read_file(uint64_t file_number) {
    std::optional<BenchFile> file;
    // Returns true if the file has lost all its data, which only release 1.3.0 leaves empty.
    const auto open_for_reading = [&]() -> Result<bool> {
      Result<BenchFile> result =
          get_context().mount.open_file(get_path(file_number), O_RDONLY, ENOENT);
      if (!result && result.error().code == ENOENT) {
        return false;
      }
      if (!result && result.error().code == EIO && is_empty_after_loss(file_number)) {
        return true;
      }
      file = TRY(std::move(result));
      return false;
    };
    TRY(record_call({.action = HistoryAction::kOpen}, open_for_reading,
                    [&](HistoryEvent& event, const Result<bool>& is_lost) {
                      if (*is_lost) {
                        event.action = HistoryAction::kLostRead;
                        event.object = make_object(file_number, 0);
                        event.value = kInitialValue;
                      }
                    }));
    if (!file) {
      return {};
    }
    for (uint64_t index = 0; index < kDeferredRegistersPerFile; ++index) {
      TRY(read_register(*file, make_object(file_number, index), index * kRegisterSize));
    }
    return close_file(*file);
  }

  Result<> read_register(BenchFile& file, uint64_t object, uint64_t offset) {
    const MutableByteSpan buffer = get_context().buffer.first(kRegisterSize);
    bool is_lost = false;
    const auto read_data = [&](int descriptor) {
      const ssize_t size =
          ::pread(descriptor, buffer.data(), buffer.size(), static_cast<off_t>(offset));
      is_lost = size < 0 && errno == EIO;
      return is_lost ? 0 : size;
    };
    TRY(record_call(
        {.action = HistoryAction::kRead, .object = object, .value = kInitialValue},
        [&] { return file.invoke_call("read", read_data); },
        [&](HistoryEvent& event, const Result<int64_t>& size) {
          if (is_lost) {
            event.action = HistoryAction::kLostRead;
          } else if (*size > 0) {
            apply_observation(event,
                              get_codec().decode(object, kRegisterSize, buffer.first(*size)));
          }
        }));
    return {};
  }

  std::deque<uint64_t> own_files_;  // Oldest first.
  std::optional<BenchFile> file_;   // Of the last one.
  std::vector<uint64_t> values_;    // Of its registers.
};

}  // namespace

std::unique_ptr<HistoryClient> make_deferral_client(const HistoryClientContext& context) {
  return std::make_unique<DeferralClient>(context);
}

}  // namespace rollfs
