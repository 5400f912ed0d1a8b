// The POSIX calls of a workload on one mount, with accounting of their durations and errors.
#pragma once

#include <sys/types.h>

#include <deque>
#include <filesystem>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "tools/bench/bench_run.h"
#include "tools/bench/call_errors.h"

namespace rollfs {

class BenchFile;

// Fails unless there is a mountpoint and each one is a directory. An empty one would mean "/".
Result<> check_mountpoints(const std::vector<std::string>& mountpoints);

// Paths are relative to the root of the run's tree. Only the root is ever created without a parent
// inside the tree, so no call can write to the directory that a vanished mount leaves. Thread-safe.
class alignas(64) BenchMount {
 public:
  BenchMount(size_t index, std::string mountpoint, std::string_view tree_name);

  [[nodiscard]] size_t get_index() const { return index_; }
  [[nodiscard]] const std::string& get_mountpoint() const { return mountpoint_; }
  [[nodiscard]] std::string get_full_path(std::string_view path) const;

  // Runs `function`, which returns a negative value and sets errno on failure, as the call `name`.
  // A failure with `expected_error` is returned but not recorded.
  template <typename Function>
  Result<int64_t> invoke_call(std::string_view name, std::string_view full_path, Function function,
                              int expected_error = 0) {
    const TimePoint start_time = begin_call();
    const int64_t value = function();
    const int error_code = errno;
    end_call(start_time, name, full_path);
    if (value >= 0) {
      return value;
    }
    return error_code == expected_error ? make_error(error_code)
                                        : record_error(name, full_path, error_code);
  }

  Failure record_error(std::string_view call_name, std::string_view full_path, int error_code);

  Result<BenchFile> open_file(std::string_view path, int flags, int expected_error = 0);
  // Opens a file that must not exist for reading and writing.
  Result<BenchFile> create_file(std::string_view path);
  Result<> create_directory(std::string_view path);
  Result<> remove_directory(std::string_view path);
  // Calls stat().
  Result<uint64_t> read_link_count(std::string_view path);
  Result<> unlink_file(std::string_view path, int expected_error = 0);
  Result<> rename_file(std::string_view old_path, std::string_view new_path);
  // Returns the paths of the regular files below `path`.
  Result<std::vector<std::string>> list_files(std::string_view path);
  // Removes `path` and everything below it, if it exists.
  Result<> remove_tree(std::string_view path);
  // Returns the bytes that statvfs() reports as in use on the whole filesystem.
  Result<uint64_t> measure_used_size();

  // False from a failed call until the tree can be opened again, which is tried every 100 ms.
  bool check_availability();
  // Returns how long calls have been in progress without any of them returning.
  [[nodiscard]] Duration get_current_stall() const;
  // Returns the duration of the slowest call since the previous invocation of this function.
  Duration take_longest_call() { return longest_call_.exchange(0ns); }
  [[nodiscard]] uint64_t get_error_count() const { return error_count_; }
  [[nodiscard]] std::vector<CallErrorInterval> get_errors() const;
  // Returns the stalls that have ended since the previous invocation of this function.
  std::vector<StallInterval> take_stalls();

 private:
  using EntryVisitor = std::function<void(const std::filesystem::directory_entry&)>;

  // Passes everything below `directory` that can be listed, each directory after its entries.
  void visit_entries(const std::filesystem::path& directory, const EntryVisitor& visit);
  TimePoint begin_call();
  void end_call(TimePoint start_time, std::string_view name, std::string_view full_path);

  size_t index_;
  std::string mountpoint_;
  std::string root_;
  std::atomic<uint32_t> active_call_count_ = 0;
  std::atomic<TimePoint> last_progress_time_{read_bench_clock()};
  std::atomic<Duration> longest_call_{};
  std::atomic<uint64_t> error_count_ = 0;
  std::atomic<uint64_t> error_count_at_last_probe_ = 0;  // Of the last successful probe.
  std::atomic<TimePoint> next_probe_time_{};
  mutable std::mutex mutex_;
  std::vector<CallErrorInterval> errors_;
  std::vector<StallInterval> stalls_;
};

// An open file. It belongs to the thread that opened it.
class BenchFile {
 public:
  BenchFile(BenchMount& mount, std::string full_path, FileDescriptor descriptor)
      : mount_(&mount), full_path_(std::move(full_path)), descriptor_(std::move(descriptor)) {}

  // Runs `function` on the descriptor, as BenchMount::invoke_call() does.
  template <typename Function>
  Result<int64_t> invoke_call(std::string_view name, Function function) {
    return mount_->invoke_call(name, full_path_, [&] { return function(descriptor_.get()); });
  }

  // One pread(). Returns the part of `buffer` that it filled.
  Result<ByteSpan> read_at(uint64_t offset, MutableByteSpan buffer);
  // One pwrite(), which appends if the file was opened with O_APPEND. A short write is an error.
  Result<> write_at(uint64_t offset, ByteSpan data);
  Result<uint64_t> get_size();
  Result<> sync();
  Result<> close();

  // Writes the first `size` bytes of pattern `key` in calls of the size of `buffer`.
  Result<> write_pattern(uint64_t key, uint64_t size, MutableByteSpan buffer);
  // Verifies that the file is what write_pattern() wrote, and no longer.
  Result<> verify_file(uint64_t key, uint64_t size, MutableByteSpan buffer);
  // Verifies the range of pattern `key` that starts at `offset` and has the size of `buffer`.
  Result<> verify_range(uint64_t key, uint64_t offset, MutableByteSpan buffer);
  // As verify_range(), through a private mapping. `offset` is a multiple of the page size.
  Result<> verify_mapped_range(uint64_t key, uint64_t offset, MutableByteSpan buffer);

  [[nodiscard]] const std::string& get_full_path() const { return full_path_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  Result<> verify_data(uint64_t key, uint64_t offset, uint64_t expected_size, ByteSpan data) const;

  BenchMount* mount_;
  std::string full_path_;
  FileDescriptor descriptor_;
};

// Every mount of a run, with one tree that all of them see.
class BenchMounts {
 public:
  BenchMounts(const std::vector<std::string>& mountpoints, std::string_view tree_name);

  [[nodiscard]] size_t size() const { return mounts_.size(); }
  // `index` wraps around.
  BenchMount& get_mount(size_t index) { return mounts_[index % mounts_.size()]; }
  auto begin() { return mounts_.begin(); }
  auto end() { return mounts_.end(); }

  // Creates the root of the tree. Fails and removes it if some mount does not see it.
  Result<> create_tree();
  Result<> remove_tree();
  // Unlinks the files below `path` on one of every 16 mounts at once, and leaves any that fail to
  // remove_tree(). In a large cluster, each unlink waits for the nodes that have used the file.
  void unlink_files_in_parallel(std::string_view path);
  [[nodiscard]] uint64_t get_error_count() const;
  // Returns a mount that is selected by `key`, available and not stalled. That is `mount` only if
  // there is no other.
  BenchMount& select_other_mount(BenchMount& mount, uint64_t key);
  // Calls `function` on the available mounts from `first_index` on, until it succeeds or reports
  // wrong data.
  Result<> run_on_any_mount(size_t first_index,
                            const std::function<Result<>(BenchMount&)>& function);
  // Calls terminate_bench() if the calls on some mount have made no progress for 2 minutes.
  void terminate_if_hung() const;

 private:
  std::deque<BenchMount> mounts_;
};

// Returns `prefix` with a random suffix.
std::string generate_tree_name(std::string_view prefix);

}  // namespace rollfs
