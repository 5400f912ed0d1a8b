// The scratch files of the farm workload.
#pragma once

#include <optional>

#include "tools/bench/expiring_files.h"
#include "tools/bench/scratch_form.h"

namespace rollfs {

// Returns a lognormal size from 4 KiB to 1 MiB, with median 16 KiB and mean 40 KiB.
uint64_t generate_scratch_size(BenchRandom& random);

class ScratchFiles {
 public:
  ScratchFiles(BenchMounts& mounts, ExpiringFiles& expiring_files, ScratchForm form,
               bool syncs_files);

  Result<> create_directories();
  // Returns a new path: half in the shared directory, half in the job directories.
  [[nodiscard]] std::string generate_path(BenchRandom& random) const;
  // Takes one file from its creation to its last close.
  Result<FarmKind> run_operation(FarmClient& client);
  // In the mixed form, calls stat() on the shared directory.
  Result<> poll_shared_directory(BenchMount& mount) const;

 private:
  Result<FarmKind> use_file(FarmClient& client, const ScratchSequence& sequence,
                            const std::string& path);

  BenchMounts& mounts_;
  ExpiringFiles& expiring_files_;
  ScratchForm form_;
  bool syncs_files_;
  ZipfDistribution job_distribution_;
};

// The scratch files that one node keeps open. All calls come from one thread.
class LongLivedFiles {
 public:
  LongLivedFiles(const ScratchFiles& scratch_files, const FarmClient& client, double scale,
                 size_t node_index);

  // Verifies and closes the files that have expired at `now`, and creates the missing ones. Every
  // file expires when a call on the mount has failed, since its descriptor may be dead.
  Result<> replace_expired_files(TimePoint now);
  // Verifies and closes every file.
  Result<> close_files();

 private:
  struct Slot {
    bool is_large = false;  // A large file is open for the whole run.
    std::optional<BenchFile> file;
    uint64_t key = 0;
    uint64_t size = 0;
    TimePoint expiry_time;
  };

  Result<> create_file(Slot& slot, TimePoint now);
  Result<> close_expired_files(TimePoint now);

  const ScratchFiles& scratch_files_;
  FarmClient client_;
  uint64_t large_file_size_;
  uint64_t observed_error_count_ = 0;
  std::vector<Slot> slots_;
};

}  // namespace rollfs
