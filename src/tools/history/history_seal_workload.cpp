#include <sys/xattr.h>

#include <bit>

#include "base/seal_xattr.h"
#include "tools/history/history_workload_factories.h"

namespace rollfs {
namespace {

// Nodes publish files under a few names, hold them open, overwrite them and seal them, half of them
// by the last writable close. Each file is a register, whose object is its first value. Without
// support for seals, it stays writable.
class SealClient : public HistoryClient {
 public:
  using HistoryClient::HistoryClient;

  Result<> create_files() override {
    TRY(get_context().mount.create_directory(kMarkedDirectory));
    BenchFile directory = TRY(open_file(kMarkedDirectory, O_RDONLY | O_DIRECTORY));
    TRY(try_set_seal(directory, kSealOnCloseValue));
    for (uint64_t name = 0; name < get_shared_file_count(); ++name) {
      TRY(publish_file(name, kInitialValue + (4 * name) + 1));
    }
    return release_file(writer_);
  }

  Result<> run_step() override {
    const uint64_t name = get_random().generate_below(get_shared_file_count());
    const uint64_t percentile = get_random().generate_below(100);
    if (percentile < 10) {
      return publish_file(name, generate_value());
    }
    if (percentile < 30) {
      return writer_ ? write_file(generate_value()) : open_writer(name);
    }
    if (percentile < 45) {
      return release_file(writer_);
    }
    // Each slot is replaced half as often as the previous one.
    const bool replaces_reader = percentile < 65;
    const size_t index = replaces_reader ? std::countr_zero(get_random().generate_key())
                                         : get_random().generate_below(readers_.size());
    std::optional<HeldFile>& reader = readers_.at(std::min(index, readers_.size() - 1));
    if (replaces_reader || !reader) {
      return open_reader(reader, name);
    }
    return percentile < 75 ? seal_file(*reader) : read_file(*reader);
  }

  void close_files() override {
    std::ignore = release_file(writer_);
    for (std::optional<HeldFile>& reader : readers_) {
      std::ignore = release_file(reader);
    }
  }

  Result<> read_final_state() override {
    for (uint64_t name = 0; name < get_shared_file_count(); ++name) {
      TRY(open_reader(readers_[0], name));
    }
    return {};
  }

 private:
  static constexpr const char* kMarkedDirectory = "data/seal/on_close";
  // Needs two page READs, and ends within a page.
  static constexpr size_t kFileSize = 150'000;

  struct HeldFile {
    BenchFile file;
    uint64_t object = 0;  // 0 until the first read identifies the file.
  };

  // Yields 1 if the call has set the seal, and 0 if it was refused.
  static Result<int64_t> try_set_seal(BenchFile& file, std::string_view value) {
    return file.invoke_call("fsetxattr", [&](int descriptor) {
      if (::fsetxattr(descriptor, kSealXattr, value.data(), value.size(), 0) == 0) {
        return 1;
      }
      return errno == ETXTBSY || errno == EOPNOTSUPP ? 0 : -1;
    });
  }

  Result<> record_seal(const HeldFile& held, const auto& check_seal) {
    TRY(record_call({.action = HistoryAction::kOtherIo, .object = held.object}, check_seal,
                    [](HistoryEvent& event, const Result<int64_t>& is_sealed) {
                      event.action = *is_sealed != 0 ? HistoryAction::kSeal : event.action;
                    }));
    return {};
  }

  Result<> seal_file(HeldFile& held) {
    return record_seal(held, [&] { return try_set_seal(held.file, kSealedValue); });
  }

  Result<> query_seal(HeldFile& held) {
    return record_seal(held, [&] {
      return held.file.invoke_call("fgetxattr", [](int descriptor) {
        std::array<char, 16> value{};
        if (::fgetxattr(descriptor, kSealXattr, value.data(), value.size() - 1) < 0) {
          return errno == ENODATA || errno == EOPNOTSUPP ? 0 : -1;
        }
        return value.data() == kSealedValue ? 1 : 0;
      });
    });
  }

  Result<> release_file(std::optional<HeldFile>& slot) {
    std::optional<HeldFile> held = std::exchange(slot, std::nullopt);
    return held ? close_file(held->file) : Result<>();
  }

  Result<> read_file(HeldFile& held) {
    TRY(record_call(
        {.action = HistoryAction::kRead, .object = held.object},
        [&] { return held.file.read_at(0, get_context().buffer.first(kFileSize + 1)); },
        [&](HistoryEvent& event, const Result<ByteSpan>& data) {
          if (held.object == 0) {
            event.object = held.object = ByteReader(*data).read<HistoryBlockHeader>().object;
          }
          apply_observation(event, get_codec().decode(held.object, kFileSize, *data));
        }));
    return {};
  }

  // The file can have been sealed while this node was fenced. Its descriptor is then as dead as
  // that of a freed file, and the error needs the same explanation by a fault.
  Result<> write_file(uint64_t value) {
    HeldFile& held = writer_.value();
    const ByteSpan data = encode_value(held.object, value, kFileSize);
    return record_call(
        {.action = HistoryAction::kWrite, .object = held.object, .value = value}, [&] {
          const Result<> result = held.file.write_at(0, data);
          return !result && result.error().code == EPERM ? make_error(ESTALE) : result;
        });
  }

  Result<> publish_file(uint64_t name, uint64_t object) {
    TRY(release_file(writer_));
    const std::string path = get_random().generate_bool(0.5)
                                 ? fmt::format("{}/{}", kMarkedDirectory, object)
                                 : get_path(object);
    BenchFile file = TRY(open_file(path, kHistoryCreateFlags));
    writer_ = {std::move(file), object};
    TRY(write_file(object));
    return record_call({.action = HistoryAction::kUnlink},
                       [&] { return get_context().mount.rename_file(path, get_path(name)); });
  }

  Result<> open_writer(uint64_t name) {
    TRY(record_call({.action = HistoryAction::kOpen}, [&]() -> Result<> {
      Result<BenchFile> file = get_context().mount.open_file(get_path(name), O_RDWR, EPERM);
      if (file || file.error().code != EPERM) {
        writer_ = {TRY(std::move(file))};
      }
      return {};
    }));
    return writer_ ? read_file(*writer_) : Result<>();
  }

  Result<> open_reader(std::optional<HeldFile>& slot, uint64_t name) {
    TRY(release_file(slot));
    BenchFile file = TRY(open_file(get_path(name), O_RDONLY));
    HeldFile& held = slot.emplace(HeldFile{std::move(file)});
    TRY(read_file(held));
    // A later descriptor must not get pages from before the last write.
    ::posix_fadvise(held.file.get_descriptor(), 0, 0, POSIX_FADV_WILLNEED);
    return query_seal(held);
  }

  std::optional<HeldFile> writer_;
  std::array<std::optional<HeldFile>, 6> readers_;
};

}  // namespace

std::unique_ptr<HistoryClient> make_seal_client(const HistoryClientContext& context) {
  return std::make_unique<SealClient>(context);
}

}  // namespace rollfs
