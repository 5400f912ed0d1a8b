// The counts, the failed paths and the progress line of one command.
#pragma once

#include <atomic>
#include <cstdio>
#include <mutex>
#include <thread>
#include <vector>

#include "base/result.h"

namespace rollfs {

// Several threads may use it.
class TreeReport {
 public:
  struct Options {
    std::string verb;  // Begins the progress line and the summary, such as "copied".
    bool prints_json = false;
    FILE* output = stdout;  // Null omits the summary and the progress line.
  };

  // Shows the counts on standard error while that is a terminal.
  explicit TreeReport(Options options);

  void count_entry(bool is_directory) { ++(is_directory ? directory_count_ : file_count_); }
  void count_bytes(uint64_t size) { byte_count_ += size; }
  // Prints `path` at once.
  void list_path(const std::string& path);
  // Prints the failure to standard error at once.
  void add_failure(const std::string& path, const Error& error);

  [[nodiscard]] bool has_failures() const { return failure_count_ > 0; }
  // True if a repetition of the command can avoid one of the failures.
  [[nodiscard]] bool has_transient_failures() const { return has_transient_failures_; }

  // Prints the summary. Fails with the error of `outcome`, or if a path has failed.
  Result<> finish(const Result<>& outcome = {});

 private:
  [[nodiscard]] std::string format_counts() const;
  void show_progress(const std::stop_token& stop_token);
  void erase_progress();

  const Options options_;
  std::atomic<uint64_t> file_count_ = 0;
  std::atomic<uint64_t> directory_count_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;
  std::atomic<uint64_t> failure_count_ = 0;
  std::atomic<bool> has_transient_failures_ = false;
  std::mutex mutex_;  // Guards the following members and the output.
  std::vector<std::pair<std::string, std::string>>
      failures_;  // The first paths, with their causes.
  bool has_listed_paths_ = false;
  bool shows_progress_ = false;
  std::jthread progress_thread_;
};

}  // namespace rollfs
