// A background workload on one mount that remembers which files were made durable.
#pragma once

#include <atomic>
#include <thread>

#include "mount/posix_calls.h"

namespace rollfs {

// Alternates between an unlinked scratch file and a named, fsynced file, until the first error.
class WriteLoad {
 public:
  // `seed` selects the names and the data. The load stays on the filesystem that is now mounted at
  // `directory`, also after an unmount.
  WriteLoad(const Path& directory, uint64_t seed);

  // Waits until `file_count` more files are durable. Fails on an error of the load or a timeout.
  [[nodiscard]] testing::AssertionResult wait_for_progress(uint64_t file_count = 20) const;
  // Returns the first error of the load.
  Result<> stop();
  // Expects every fsynced file in `directory`, which may be on another node.
  void verify_durable_files(const Path& directory) const;

 private:
  Result<> write_files(const std::stop_token& stop_token);
  Result<> write_one_file(uint64_t index, bool is_scratch);
  [[nodiscard]] std::string get_file_name(uint64_t index) const;
  [[nodiscard]] std::string get_file_data(uint64_t index) const;

  FileDescriptor directory_;
  uint64_t seed_;
  std::atomic<uint64_t> durable_count_ = 0;
  Result<> result_;  // Valid once has_ended_ is true.
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;
};

}  // namespace rollfs
