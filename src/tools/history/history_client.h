// The base of the history workloads: calls on one mount that record themselves.
#pragma once

#include <sys/stat.h>

#include <map>

#include "tools/bench/bench_mount.h"
#include "tools/bench/bench_random.h"
#include "tools/history/history_value.h"

namespace rollfs {

// Collects the events of all clients of one process. Thread-safe.
class HistoryRecorder {
 public:
  // Returns Unix time that advances with the monotonic clock.
  [[nodiscard]] WallTime read_clock() const {
    return wall_origin_ + read_bench_clock().time_since_epoch();
  }
  void add_event(const HistoryEvent& event);
  // Returns the events that were added since the previous call.
  std::vector<HistoryEvent> take_events();

 private:
  // Returns the Unix time at which the monotonic clock was 0.
  static WallTime measure_wall_origin();

  WallTime wall_origin_ = measure_wall_origin();
  std::mutex mutex_;
  std::vector<HistoryEvent> events_;
};

struct HistoryClientContext {
  HistoryRecorder& recorder;
  BenchMount& mount;
  HistoryWorkload workload = HistoryWorkload::kControl;
  bool is_polling = false;  // Selects the second client of the workload.
  uint32_t node = 0;
  uint32_t node_count = 0;
  uint64_t salt = 0;  // The same in every process of a run.
  uint64_t seed = 0;
  uint64_t large_orphan_size = 0;
  Duration name_change_interval{};  // Before the first change of a directory of kName.
  MutableByteSpan buffer;           // kClientBufferSize bytes.
};

// Runs one workload on one node, on one thread. A method fails if one of its calls fails. Wrong
// data is no failure here: it is recorded for the checker.
class HistoryClient {
 public:
  explicit HistoryClient(const HistoryClientContext& context);
  virtual ~HistoryClient() = default;

  // Creates the shared files. Called once per run, before any step on any node.
  virtual Result<> create_files() = 0;
  // Makes a few random calls.
  virtual Result<> run_step() = 0;
  // Called after a failed step, since descriptors may be dead, and after the last step.
  virtual void close_files();
  // Reads every shared file. Called after the last step on every node.
  virtual Result<> read_final_state() = 0;

  // Returns an exponentially distributed time to wait before the next step.
  Duration generate_pause(Duration mean) {
    return from_fractional_seconds(random_.generate_exponential(to_fractional_seconds(mean)));
  }

 protected:
  // The value of each file after create_files().
  static constexpr uint64_t kInitialValue = make_history_value(0, 0);

  // Runs `function` and records `event` with its times and its error. `complete_event` adds what a
  // successful call returned. It runs after the end time is taken.
  template <typename Function, typename Completion>
  auto record_call(HistoryEvent event, Function function, Completion complete_event) {
    auto result = run_call(event, function);
    if (result) {
      complete_event(event, result);
    }
    context_.recorder.add_event(event);
    return result;
  }

  template <typename Function>
  auto record_call(const HistoryEvent& event, Function function) {
    return record_call(event, function, [](HistoryEvent&, const auto&) {});
  }

  // As record_call(), but returns the event of a successful call instead of recording it.
  template <typename Function>
  Result<HistoryEvent> measure_call(HistoryEvent event, Function function) {
    const auto result = run_call(event, function);
    if (!result) {
      context_.recorder.add_event(event);
    }
    TRY(result);
    return event;
  }

  // Records a call that a fault may undo until an fsync or msync has confirmed it.
  void record_revocable_event(HistoryEvent event, bool is_confirmed);

  static uint64_t get_modification_ns(const struct stat& attributes);
  static void apply_observation(HistoryEvent& event, const HistoryObservation& observation);

  [[nodiscard]] const HistoryClientContext& get_context() const { return context_; }
  [[nodiscard]] const HistoryCodec& get_codec() const { return codec_; }
  BenchRandom& get_random() { return random_; }
  // Returns a new value. The next three integers are also unused.
  uint64_t generate_value();
  // Returns the number of shared files of a workload, which grows with the number of nodes.
  [[nodiscard]] uint64_t get_shared_file_count() const { return 6 + (context_.node_count / 2); }
  [[nodiscard]] std::string get_path(uint64_t object) const;
  // Returns the encoding of `value` in the buffer of the client.
  ByteSpan encode_value(uint64_t object, uint64_t value, size_t size);

  // Returns the descriptor of `object`, which stays open until close_files().
  Result<BenchFile*> get_file(uint64_t object, int flags);
  Result<BenchFile> open_file(const std::string& path, int flags);
  Result<> close_file(BenchFile& file);
  Result<> write_value(BenchFile& file, uint64_t object, uint64_t value, uint64_t offset,
                       size_t size);
  // Calls fsync after the initial value and after a fifth of the others.
  Result<> sync_value_randomly(BenchFile& file, uint64_t object, uint64_t value);

 private:
  template <typename Function>
  auto run_call(HistoryEvent& event, Function& function) {
    event.node = context_.node;
    event.workload = context_.workload;
    event.start_time = context_.recorder.read_clock();
    auto result = function();
    event.end_time = context_.recorder.read_clock();
    event.error_code = static_cast<uint16_t>(result ? 0 : result.error().code);
    return result;
  }

  HistoryClientContext context_;
  HistoryCodec codec_;
  BenchRandom random_;
  uint64_t sequence_number_ = 0;
  std::map<uint64_t, BenchFile> files_;
};

}  // namespace rollfs
