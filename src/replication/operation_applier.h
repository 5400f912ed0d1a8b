// Executes operations in a directory, on many threads.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <optional>

#include "replication/operation.h"
#include "trees/tree_walker.h"

namespace rollfs {

// Invariant: an operation starts only after each earlier one whose path equals, contains or lies
// within its own has succeeded. Only the writes to one file overlap. No operation follows a
// symbolic link, enters another mount, or opens a special file, so none can leave the directory.
class OperationApplier final : public OperationSink {
 public:
  // `root` and `report` must outlive it. Sets the umask of the process to 0.
  OperationApplier(const PinnedFile& root, WalkOptions options, TreeReport& report);
  ~OperationApplier() override { std::ignore = finish(); }

  // Blocks while too many operations are unfinished. Fails once any has failed.
  Result<> add_operation(Operation operation) override;
  // Waits for all operations, and returns the first failure.
  Result<> finish();

 private:
  struct Job {
    Operation operation;
    size_t predecessor_count = 0;  // The unfinished ones.
    std::vector<std::list<Job>::iterator> successors;
  };

  void run_worker();
  Result<> apply_operation(const Operation& operation);
  Result<> change_names(const Operation& operation);
  Result<> change_file(const Operation& operation);
  Result<PinnedFile> open_parent(const PathParts& parts) const;

  const PinnedFile& root_;
  const WalkOptions options_;
  TreeReport& report_;
  std::atomic<size_t> removal_count_ = 0;  // The running ones, which share their threads.
  std::mutex mutex_;                       // Guards the following members.
  std::condition_variable ready_signal_;
  std::condition_variable completion_signal_;
  std::list<Job> jobs_;  // The unfinished ones, in order.
  std::deque<std::list<Job>::iterator> ready_jobs_;
  size_t data_size_ = 0;  // Of `jobs_`.
  Result<> status_;
  bool is_finishing_ = false;
  std::vector<std::jthread> workers_;
};

}  // namespace rollfs
