// The workloads whose files only grow.
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include "tools/history/history_workload_factories.h"

namespace rollfs {
namespace {

// All nodes append records to a few logs with O_APPEND, and follow their ends.
class LogClient : public HistoryClient {
 public:
  using HistoryClient::HistoryClient;

  Result<> create_files() override {
    for (uint64_t object = 0; object < get_log_count(); ++object) {
      TRY(append_record(object, kInitialValue, kHistoryCreateFlags | O_APPEND));
    }
    return {};
  }

  Result<> run_step() override {
    const uint64_t object = get_random().generate_below(kLogCount);
    return get_random().generate_bool(kHistoryWriteProbability)
               ? append_record(object, generate_value(), kOpenFlags)
               : follow_log(object, /*entries=*/nullptr);
  }

  // Records the entries only once all logs are read, so that a retry does not repeat them.
  Result<> read_final_state() override {
    std::vector<HistoryEvent> entries;
    for (uint64_t object = 0; object < get_log_count(); ++object) {
      TRY(follow_log(object, &entries));
    }
    for (const HistoryEvent& entry : entries) {
      get_context().recorder.add_event(entry);
    }
    return {};
  }

 protected:
  static constexpr uint64_t kLogCount = 4;
  static constexpr size_t kRecordSize = 200;  // Records cross sector and page boundaries.
  static constexpr size_t kReadSize = 1000 * kRecordSize;
  static constexpr int kOpenFlags = O_RDWR | O_APPEND;

  [[nodiscard]] virtual uint64_t get_log_count() const { return kLogCount; }

  Result<> append_record(uint64_t object, uint64_t value, int flags) {
    BenchFile& file = *TRY(get_file(object, flags));
    TRY(write_value(file, object, value, 0, kRecordSize));
    return sync_value_randomly(file, object, value);
  }

  static void apply_log_size(HistoryEvent& event, uint64_t size) {
    event.argument = size / kRecordSize;
    if (size % kRecordSize != 0) {
      apply_observation(event, {.action = HistoryAction::kCorruptRead, .argument = size});
    }
  }

  Result<> follow_log(uint64_t object, std::vector<HistoryEvent>* entries) {
    BenchFile& file = *TRY(get_file(object, kOpenFlags));
    for (bool has_more = true; has_more;) {
      TRY(record_call(
          {.action = HistoryAction::kRead, .object = object},
          [&] {
            return file.read_at(get_read_offset(object), get_context().buffer.first(kReadSize));
          },
          [&](HistoryEvent& event, const Result<ByteSpan>& data) {
            consume_records(event, *data, entries);
            has_more = event.action == HistoryAction::kOtherIo;
          }));
    }
    return {};
  }

  uint64_t get_read_offset(uint64_t object) { return cursors_[object].record_count * kRecordSize; }

  // Advances the cursor over `data` and completes `event`, the read that returned it. A full buffer
  // says nothing about the end of the log, so that read is not checked further.
  void consume_records(HistoryEvent& event, ByteSpan data, std::vector<HistoryEvent>* entries) {
    Cursor& cursor = cursors_[event.object];
    for (size_t offset = 0; offset < data.size(); offset += kRecordSize) {
      HistoryObservation record =
          get_codec().decode(event.object, kRecordSize,
                             data.subspan(offset, std::min(kRecordSize, data.size() - offset)));
      if (record.action != HistoryAction::kRead) {
        record.argument += cursor.record_count * kRecordSize;
        apply_observation(event, record);
        return;
      }
      if (entries != nullptr) {
        apply_observation(entries->emplace_back(event), {.action = HistoryAction::kLogEntry,
                                                         .value = record.value,
                                                         .argument = cursor.record_count});
      }
      cursor.digest = extend_log_digest(cursor.digest, record.value);
      ++cursor.record_count;
    }
    apply_observation(
        event, {.action = data.size() == kReadSize ? HistoryAction::kOtherIo : HistoryAction::kRead,
                .value = cursor.digest,
                .argument = cursor.record_count});
  }

 private:
  // The part of a log that this client has read.
  struct Cursor {
    uint64_t record_count = 0;
    uint64_t digest = 0;
  };

  std::map<uint64_t, Cursor> cursors_;
};

// Never reads the data of its logs, since a node that does so stops forwarding its writes. It
// checks their sizes and times instead.
class AppendClient : public LogClient {
 public:
  using LogClient::LogClient;

  Result<> run_step() override {
    const uint64_t object = get_random().generate_below(kLogCount);
    for (uint64_t count = get_random().generate_below(kMaxBurstLength + 1); count > 0; --count) {
      TRY(append_record(object, generate_value(), kOpenFlags));
    }
    return get_random().generate_bool(kStatusProbability) ? read_status(object) : Result<>();
  }

 private:
  static constexpr uint64_t kMaxBurstLength = 2;
  static constexpr double kStatusProbability = 0.3;

  Result<> read_status(uint64_t object) {
    BenchFile& file = *TRY(get_file(object, kOpenFlags));
    struct stat attributes{};
    TRY(record_call(
        {.action = HistoryAction::kLogStatus, .object = object},
        [&] {
          return file.invoke_call("fstat",
                                  [&](int descriptor) { return ::fstat(descriptor, &attributes); });
        },
        [&](HistoryEvent& event, const auto&) {
          event.value = get_modification_ns(attributes);
          apply_log_size(event, attributes.st_size);
        }));
    return {};
  }
};

// Appends and reads by the calls that depend on the size that the kernel has cached, through
// descriptors that stay open. The position after an append is wrong if another overlaps it in
// time, so it is checked for the first kLogCount logs, on which the nodes take turns. A separate
// file holds the number of the next node for each of those.
class GrowthClient : public LogClient {
 public:
  using LogClient::LogClient;

  Result<> create_files() override {
    TRY(LogClient::create_files());
    const Turns turns{};
    return TRY(get_file(kTurnObject, kHistoryCreateFlags))
        ->write_at(0, std::as_bytes(std::span(turns)));
  }

  Result<> run_step() override {
    const Turns turns = TRY(read_turns());
    const uint64_t object = get_random().generate_below(get_log_count());
    BenchFile& file = *TRY(get_file(object, get_open_flags(object)));
    if (object >= kLogCount && get_random().generate_bool(kHistoryWriteProbability)) {
      return append_at_position(file, object, generate_value());
    }
    if (object < kLogCount && turns.at(object) == get_context().node &&
        get_random().generate_bool(kAppendProbability)) {
      const uint64_t value = generate_value();
      TRY(append_at_position(file, object, value));
      TRY(record_position(
          file, {.action = HistoryAction::kAppendPosition, .object = object, .value = value},
          SEEK_CUR));
      return pass_turn(object);
    }
    const uint64_t method = get_random().generate_below(3);
    if (method == 0) {
      return seek_end(file, object);
    }
    return method == 1 ? send_records(file, object) : copy_records(file, object);
  }

 protected:
  [[nodiscard]] uint64_t get_log_count() const override { return kTurnObject; }

 private:
  using Turns = std::array<uint32_t, kLogCount>;
  static constexpr uint64_t kTurnObject = kLogCount + 2;
  static constexpr double kAppendProbability = 0.8;

  // The other logs use RWF_APPEND.
  static int get_open_flags(uint64_t object) { return object % 2 == 0 ? kOpenFlags : O_RDWR; }

  // Also keeps a node without a running daemon from using its cached pages.
  Result<Turns> read_turns() {
    BenchFile& file = *TRY(get_file(kTurnObject, O_RDWR));
    Turns turns{};
    TRY(record_call({.action = HistoryAction::kOtherIo},
                    [&] { return file.read_at(0, std::as_writable_bytes(std::span(turns))); }));
    return turns;
  }

  Result<> pass_turn(uint64_t object) {
    BenchFile& file = *TRY(get_file(kTurnObject, O_RDWR));
    const uint32_t node = get_random().generate_below(get_context().node_count);
    return record_call({.action = HistoryAction::kOtherIo}, [&] {
      return file.write_at(object * sizeof(node), std::as_bytes(std::span(&node, 1)));
    });
  }

  Result<> append_at_position(BenchFile& file, uint64_t object, uint64_t value) {
    encode_value(object, value, kRecordSize);
    const iovec record{.iov_base = get_context().buffer.data(), .iov_len = kRecordSize};
    const int flags = (get_open_flags(object) & O_APPEND) != 0 ? 0 : RWF_APPEND;
    TRY(record_call({.action = HistoryAction::kWrite, .object = object, .value = value}, [&] {
      return file.invoke_call(
          "write", [&](int descriptor) { return ::pwritev2(descriptor, &record, 1, -1, flags); });
    }));
    return {};
  }

  Result<> seek_end(BenchFile& file, uint64_t object) {
    return record_position(file, {.action = HistoryAction::kLogSize, .object = object}, SEEK_END);
  }

  Result<> record_position(BenchFile& file, const HistoryEvent& seek, int whence) {
    TRY(record_call(
        seek,
        [&] {
          return file.invoke_call("lseek",
                                  [&](int descriptor) { return ::lseek(descriptor, 0, whence); });
        },
        [](HistoryEvent& event, const Result<int64_t>& position) {
          apply_log_size(event, *position);
        }));
    return {};
  }

  // Repeats `transfer` into the start of `output` until it reaches the end of the log or has moved
  // kReadSize bytes, and checks the whole records. Such a transfer is not atomic against an append,
  // and a busy log can grow during each. So each call is an event, and the last one is the read.
  // Returns false at the end of the log.
  template <typename Transfer>
  Result<bool> transfer_records(BenchFile& file, uint64_t object, BenchFile& output,
                                Transfer transfer) {
    const HistoryEvent other_call{
        .action = HistoryAction::kOtherIo, .object = object, .argument = kTransferStepArgument};
    const uint64_t offset = get_read_offset(object);
    auto input_offset = static_cast<off_t>(offset);
    const auto end_offset = static_cast<off_t>(offset + kReadSize);
    TRY(record_call(other_call, [&] {
      return output.invoke_call("lseek",
                                [](int descriptor) { return ::lseek(descriptor, 0, SEEK_SET); });
    }));
    HistoryEvent event;
    while (true) {
      const off_t start_offset = input_offset;
      event = TRY(measure_call({.action = HistoryAction::kRead, .object = object}, [&] {
        return file.invoke_call("transfer", [&](int input) {
          return transfer(input, &input_offset, end_offset - input_offset);
        });
      }));
      if (input_offset == start_offset || input_offset == end_offset) {
        break;
      }
      event.action = HistoryAction::kOtherIo;
      event.argument = kTransferStepArgument;
      get_context().recorder.add_event(event);
    }
    const size_t size = (input_offset - offset) / kRecordSize * kRecordSize;
    const Result<ByteSpan> data = record_call(
        other_call, [&] { return output.read_at(0, get_context().buffer.first(size)); });
    if (data) {
      consume_records(event, *data, /*entries=*/nullptr);
    } else {
      event.action = HistoryAction::kOtherIo;
    }
    get_context().recorder.add_event(event);
    TRY(data);
    return event.action == HistoryAction::kOtherIo;
  }

  Result<> follow_by_transfer(BenchFile& file, uint64_t object, BenchFile& output, auto transfer) {
    for (bool has_more = true; has_more;) {
      has_more = TRY(transfer_records(file, object, output, transfer));
    }
    return {};
  }

  Result<> send_records(BenchFile& file, uint64_t object) {
    BenchFile output(get_context().mount, "memfd",
                     FileDescriptor(::memfd_create("history", MFD_CLOEXEC)));
    return follow_by_transfer(file, object, output, [&](int input, off_t* position, size_t size) {
      return ::sendfile(output.get_descriptor(), input, position, size);
    });
  }

  Result<> copy_records(BenchFile& file, uint64_t object) {
    BenchFile& output = *TRY(get_file(kTurnObject + 1 + get_context().node, O_RDWR | O_CREAT));
    return follow_by_transfer(file, object, output, [&](int input, off_t* position, size_t size) {
      return ::copy_file_range(input, position, output.get_descriptor(), nullptr, size, 0);
    });
  }
};

}  // namespace

std::unique_ptr<HistoryClient> make_log_client(const HistoryClientContext& context) {
  return std::make_unique<LogClient>(context);
}

std::unique_ptr<HistoryClient> make_append_client(const HistoryClientContext& context) {
  return std::make_unique<AppendClient>(context);
}

std::unique_ptr<HistoryClient> make_growth_client(const HistoryClientContext& context) {
  return std::make_unique<GrowthClient>(context);
}

}  // namespace rollfs
